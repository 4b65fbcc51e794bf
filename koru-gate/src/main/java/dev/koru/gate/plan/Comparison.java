package dev.koru.gate.plan;

import dev.koru.gate.stats.Bets;
import java.util.List;

/** The baselines of one scope's canaries and of their controls, site by site, in one metric. */
record Comparison(List<Site> sites) {
    record Site(ArmRate canaries, ArmRate controls) {
        double computeCanaryShare() {
            return canaries.rate() / (canaries.rate() + controls.rate());
        }
    }

    /** Returns the variance of the log baseline ratio, with each site weighted by its Fisher information. */
    double computeVariance() {
        double totalInformation = 0;
        double weightedVariance = 0;
        for (Site site : sites) {
            double information = site.computeCanaryShare() * site.controls().rate();
            totalInformation += information;
            weightedVariance += information
                    * information
                    * (site.canaries().variance() + site.controls().variance());
        }
        return totalInformation > 0 ? weightedVariance / (totalInformation * totalInformation) : 0;
    }

    /** Returns the canaries of all sites as one group. */
    ArmRate sumCanaries() {
        return sites.stream().map(Site::canaries).reduce(ArmRate.ZERO, ArmRate::plus);
    }

    /** Returns this comparison with each control rate of at least {@code minRate} multiplied by {@code factor}. */
    Comparison scaleControls(double minRate, double factor) {
        return new Comparison(sites.stream()
                .map(site -> site.controls().rate() < minRate
                        ? site
                        : new Site(
                                site.canaries(),
                                new ArmRate(
                                        factor * site.controls().rate(),
                                        site.controls().variance(),
                                        site.controls().robotCount())))
                .toList());
    }

    double sumControlRates() {
        return sites.stream().mapToDouble(site -> site.controls().rate()).sum();
    }

    /** Returns the largest share of the canaries' rate that one site has. */
    double computeMaxSiteShare() {
        double totalRate = sumCanaries().rate();
        return sites.stream()
                .mapToDouble(site -> site.canaries().rate() / totalRate)
                .max()
                .orElse(1);
    }

    /** Returns the expected growth of the log wealth of {@code bet} per second, with every robot at risk. */
    double computeGrowthRate(Bets bets, int bet, double rateRatio) {
        double growthRate = 0;
        for (Site site : sites) {
            if (site.controls().rate() > 0) {
                double share = site.computeCanaryShare();
                growthRate += rateRatio * site.canaries().rate() * Math.log(bets.computeFactor(bet, true, share))
                        + site.controls().rate() * Math.log(bets.computeFactor(bet, false, share));
            }
        }
        return growthRate;
    }
}
