/** Storage outside a node's data directory, for exports, backups and the report archive. */
package dev.koru.server.storage;
