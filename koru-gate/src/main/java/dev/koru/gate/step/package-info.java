/** Assembles the step that the leader saves. */
package dev.koru.gate.step;
