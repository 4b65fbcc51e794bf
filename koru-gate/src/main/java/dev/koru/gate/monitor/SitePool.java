package dev.koru.gate.monitor;

import dev.koru.gate.Metric;
import dev.koru.gate.proto.RolloutSnapshot;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;

/**
 * Treats the steady sites of a partition as one site in the pooled rollback tests of one rollout, with each site's rates
 * multiplied by its level. Sites without a canary then supply controls too, so an event on a canary gives more evidence.
 * A change that hits all sites still cancels out, and a site with a shock of its own leaves the pool.
 *
 * <p>A change that hits a region cancels out only as far as the canaries' sites are a random sample of the pool. So the
 * pool has only sites that the rollout targets, and serves only the scopes that most of them have.
 */
final class SitePool {
    static final long SCORING_INTERVAL_MILLIS = 5000;

    private final RolloutMonitor rollout;

    /** Control events that have not been scored yet, by metric. Scoring visits every site, so it is batched. */
    private final int[] controlEventCounts = new int[Metric.BEHAVIORAL.size()];

    private List<SiteState> sites = List.of();
    private List<SiteScorer> scorers = List.of();
    private int[] siteCountsByScope = new int[0];
    private double[] sharesByScope = new double[0];

    SitePool(RolloutMonitor rollout) {
        this.rollout = rollout;
    }

    /** Sets the targeted sites, the number of them that has each scope, and the scorers of those with canaries. */
    void setSites(List<SiteState> targetedSites, int[] newSiteCountsByScope, Collection<SiteScorer> canarySites) {
        sites = targetedSites;
        sites.forEach(site -> site.pools.add(this));
        siteCountsByScope = newSiteCountsByScope;
        scorers = canarySites.stream().filter(SiteScorer::canJoinPool).toList();
        sharesByScope = new double[siteCountsByScope.length];
    }

    boolean servesScope(int scope) {
        return 2 * siteCountsByScope[scope] > sites.size();
    }

    /** Counts a control event at a steady site. */
    void addControlEvent(Metric metric) {
        controlEventCounts[metric.ordinal()] += scorers.isEmpty() ? 0 : 1;
    }

    /** Scores the control events that have been counted. */
    void scoreControlEvents(long nowMillis) {
        for (Metric metric : Metric.BEHAVIORAL) {
            if (controlEventCounts[metric.ordinal()] > 0) {
                updateShares(metric, nowMillis);
            }
        }
    }

    /** Computes the results of {@link #getCanaryShare} for {@code metric}, and scores its control events. */
    void updateShares(Metric metric, long nowMillis) {
        double controlRate = 0;
        for (SiteState site : sites) {
            controlRate += site.activeCount > 0 ? site.tracker.computeSteadyRate(metric, site.activeCount) : 0;
        }
        Arrays.fill(sharesByScope, 0);
        for (SiteScorer scorer : scorers) {
            scorer.addPoolRates(metric, sharesByScope, nowMillis);
        }
        for (int scope = 0; scope < sharesByScope.length; scope++) {
            if (sharesByScope[scope] > 0 && servesScope(scope)) {
                sharesByScope[scope] /= sharesByScope[scope] + controlRate;
                rollout.getPooledScorer(scope, metric)
                        .addPoolControlEvents(controlEventCounts[metric.ordinal()], sharesByScope[scope]);
            }
        }
        controlEventCounts[metric.ordinal()] = 0;
    }

    /** Returns the rate of a scope's canaries in the pool, as a share of their rate and the controls' together. */
    double getCanaryShare(int scope) {
        return sharesByScope[scope];
    }

    void saveState(RolloutSnapshot.Builder state) {
        Arrays.stream(controlEventCounts).forEach(state::addPoolControlEventCounts);
    }

    void restoreState(RolloutSnapshot state) {
        Arrays.setAll(controlEventCounts, state::getPoolControlEventCounts);
    }
}
