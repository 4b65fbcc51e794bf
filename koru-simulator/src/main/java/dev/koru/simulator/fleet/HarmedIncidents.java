package dev.koru.simulator.fleet;

/**
 * The ground truth of the metrics whose rates a candidate's effect raises at one site. Rates are per second, of the working robots.
 *
 * @param count the incidents of those metrics since the start of the site, without repeats
 */
public record HarmedIncidents(long count, double rate, double rateWithoutHarm) {}
