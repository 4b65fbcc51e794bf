/** The rules that read counts and return findings. They run on every replica, and assign no arm. */
package dev.koru.gate.detector;
