/** The rotation of root keys, and personal emergency keys. */
package dev.koru.api.trust;
