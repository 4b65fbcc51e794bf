/** The health gate. It has no I/O, and takes time and randomness as inputs. See docs/gate.md. */
package dev.koru.gate;
