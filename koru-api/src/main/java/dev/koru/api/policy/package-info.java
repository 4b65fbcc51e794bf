/** The admin's rules for rollouts, and the keys that may sign models. */
package dev.koru.api.policy;
