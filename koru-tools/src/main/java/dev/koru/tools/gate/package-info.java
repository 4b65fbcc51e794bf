/** The {@code koru gate} commands, which run the gate offline. */
package dev.koru.tools.gate;
