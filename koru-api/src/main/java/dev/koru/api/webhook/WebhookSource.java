package dev.koru.api.webhook;

import java.net.URI;
import org.jspecify.annotations.Nullable;

/**
 * The sender of deliveries.
 *
 * @param dashboardUrl absent while no leader is known
 */
public record WebhookSource(String clusterId, @Nullable URI dashboardUrl) {}
