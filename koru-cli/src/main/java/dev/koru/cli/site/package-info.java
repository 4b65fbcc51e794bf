/** The {@code koru site} commands. */
package dev.koru.cli.site;
