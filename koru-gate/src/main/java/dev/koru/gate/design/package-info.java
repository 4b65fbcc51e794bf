/** What is decided before a rollout's data arrives: its scopes, baselines, stage lengths, limits and error budget. */
package dev.koru.gate.design;
