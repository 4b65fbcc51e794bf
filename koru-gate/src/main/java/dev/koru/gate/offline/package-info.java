/** A partition, a gate and a decision log in one object, on a clock that the caller advances. */
package dev.koru.gate.offline;
