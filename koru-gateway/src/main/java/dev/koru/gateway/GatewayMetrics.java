package dev.koru.gateway;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;

/** The gateway's meters. Thread-safe. */
record GatewayMetrics(Counter acknowledgedReports, Counter grants, Counter rejections, Timer fanOut) {
    GatewayMetrics(MeterRegistry registry, SessionRegistry sessions) {
        this(
                registry.counter("koru.gateway.acknowledged.reports"),
                registry.counter("koru.gateway.grants"),
                registry.counter("koru.gateway.rejections"),
                registry.timer("koru.gateway.fan.out"));
        Gauge.builder("koru.gateway.connected.robots", sessions::getActiveCount).register(registry);
        Gauge.builder("koru.gateway.standby.connections", sessions::getStandbyCount)
                .register(registry);
    }
}
