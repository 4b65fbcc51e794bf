/** What robots run and report now, and what they ran before. */
package dev.koru.api.robot;
