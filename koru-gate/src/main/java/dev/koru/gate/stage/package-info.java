/** Draws the stages, runs their tests and lists their holds. */
package dev.koru.gate.stage;
