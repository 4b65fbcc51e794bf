/** The signed page that records one rollout: {@code koru rollout report} and {@code verify-report}. */
package dev.koru.cli.summary;
