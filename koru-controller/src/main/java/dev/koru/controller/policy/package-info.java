/**
 * Decides whether an actor may issue a command. The check runs before a command is proposed, so the log holds permitted
 * commands only, and a change of these rules never changes the meaning of a saved entry.
 */
package dev.koru.controller.policy;
