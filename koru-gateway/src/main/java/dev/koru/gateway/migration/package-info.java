/** Reads the files that gateways of earlier releases stored. */
package dev.koru.gateway.migration;
