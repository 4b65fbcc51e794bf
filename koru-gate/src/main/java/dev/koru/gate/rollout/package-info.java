/** The gate of one rollout, and the policy that turns findings into its steps. */
package dev.koru.gate.rollout;
