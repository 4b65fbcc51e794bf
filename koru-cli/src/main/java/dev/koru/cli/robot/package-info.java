/** The {@code koru robot} commands. */
package dev.koru.cli.robot;
