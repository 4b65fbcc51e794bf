/** The commands that need the simulator. Servers and agents never load them. */
package dev.koru.tools;
