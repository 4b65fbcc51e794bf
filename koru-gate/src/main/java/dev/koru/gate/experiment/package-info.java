/** Random draws of canaries, and the tests that compare the drawn canaries with those that could have been drawn. */
package dev.koru.gate.experiment;
