/** The {@code koru metric} commands. */
package dev.koru.cli.metric;
