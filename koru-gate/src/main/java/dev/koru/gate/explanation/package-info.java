/** Describes findings and tests to operators. No decision depends on it. */
package dev.koru.gate.explanation;
