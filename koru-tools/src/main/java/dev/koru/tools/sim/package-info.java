/** The commands {@code koru sim} and {@code koru demo}. */
package dev.koru.tools.sim;
