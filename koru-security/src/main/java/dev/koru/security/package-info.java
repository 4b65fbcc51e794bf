/** Certificates, keys and signatures. All keys are ECDSA P-256. */
package dev.koru.security;
