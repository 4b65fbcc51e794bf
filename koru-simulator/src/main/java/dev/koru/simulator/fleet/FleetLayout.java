package dev.koru.simulator.fleet;

import dev.koru.simulator.scenario.Checks;
import dev.koru.simulator.scenario.Disturbance.Scope;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The sites, cohorts and robots of a simulated fleet. Immutable.
 *
 * <p>Indexes are dense and fleet-wide, and the robots of a cohort or site are consecutive. They are the simulator's
 * own, not the ids that a controller assigns.
 */
public final class FleetLayout {
    private final List<Site> sites;
    private final List<Cohort> cohorts;
    private final int[] cohortIndexByRobot;
    private final List<List<String>> labelsByCohort;

    /** A warehouse. */
    public record Site(int index, String name, List<Cohort> cohorts, int firstRobot, int robotCount) {}

    /** The robots of one hardware revision and task at one site. */
    public record Cohort(
            int index,
            int siteIndex,
            String siteName,
            String hardwareRevision,
            String task,
            int firstRobot,
            int robotCount) {
        public String getName() {
            return siteName + "/" + hardwareRevision + "/" + task;
        }

        /** Returns the index that follows the cohort's last robot. */
        public int getEndRobot() {
            return firstRobot + robotCount;
        }

        public String getScopeName(Scope scope) {
            return switch (scope) {
                case FLEET -> "fleet";
                case SITE -> siteName;
                case HARDWARE_REVISION -> hardwareRevision;
                case TASK -> task;
                case COHORT -> getName();
                case LABEL -> throw new IllegalArgumentException("a cohort has several scopes of kind label");
            };
        }
    }

    /** Collects cohorts. Consecutive cohorts with the same site name form a site. */
    static final class Builder {
        private final List<Site> sites = new ArrayList<>();
        private final List<Cohort> siteCohorts = new ArrayList<>();
        private int cohortCount;
        private int robotCount;

        void addCohort(String siteName, String hardwareRevision, String task, int size) {
            if (!siteCohorts.isEmpty() && !siteCohorts.get(0).siteName().equals(siteName)) {
                finishSite();
            }
            siteCohorts.add(
                    new Cohort(cohortCount++, sites.size(), siteName, hardwareRevision, task, robotCount, size));
            robotCount += size;
        }

        FleetLayout build() {
            Checks.require(cohortCount > 0, "a fleet must have at least one cohort");
            finishSite();
            return new FleetLayout(sites, Collections.nCopies(cohortCount, List.of()));
        }

        private void finishSite() {
            Cohort first = siteCohorts.get(0);
            sites.add(new Site(
                    sites.size(),
                    first.siteName(),
                    List.copyOf(siteCohorts),
                    first.firstRobot(),
                    robotCount - first.firstRobot()));
            siteCohorts.clear();
        }
    }

    private FleetLayout(List<Site> sites, List<List<String>> labelsByCohort) {
        this.labelsByCohort = labelsByCohort;
        this.sites = List.copyOf(sites);
        cohorts = sites.stream().flatMap(site -> site.cohorts().stream()).toList();
        cohortIndexByRobot = new int[sites.stream().mapToInt(Site::robotCount).sum()];
        for (Cohort cohort : cohorts) {
            Arrays.fill(
                    cohortIndexByRobot, cohort.firstRobot(), cohort.firstRobot() + cohort.robotCount(), cohort.index());
        }
    }

    FleetLayout withLabels(List<List<String>> newLabelsByCohort) {
        return new FleetLayout(
                sites, newLabelsByCohort.stream().map(List::copyOf).toList());
    }

    /** Returns the cohort's labels, each as {@code NAME=VALUE}. */
    public List<String> getLabels(Cohort cohort) {
        return labelsByCohort.get(cohort.index());
    }

    List<Cohort> listLabeledCohorts(String label) {
        return cohorts.stream()
                .filter(cohort -> getLabels(cohort).contains(label))
                .toList();
    }

    public List<Site> getSites() {
        return sites;
    }

    public List<Cohort> getCohorts() {
        return cohorts;
    }

    public int getRobotCount() {
        return cohortIndexByRobot.length;
    }

    public Cohort getCohortOfRobot(int robotIndex) {
        return cohorts.get(cohortIndexByRobot[robotIndex]);
    }

    public int getCohortIndex(int robotIndex) {
        return cohortIndexByRobot[robotIndex];
    }

    /** Returns all robots of the sites that have one of {@code robots}. */
    public BitSet expandToSites(BitSet robots) {
        BitSet siteRobots = new BitSet();
        for (int robot = robots.nextSetBit(0); robot >= 0; robot = robots.nextSetBit(siteRobots.length())) {
            Site site = sites.get(getCohortOfRobot(robot).siteIndex());
            siteRobots.set(site.firstRobot(), site.firstRobot() + site.robotCount());
        }
        return siteRobots;
    }

    /** Returns the cohorts of the scope that contains {@code member}. */
    List<Cohort> listScope(Scope scope, Cohort member) {
        return scope == Scope.COHORT
                ? List.of(member)
                : cohorts.stream()
                        .filter(cohort -> cohort.getScopeName(scope).equals(member.getScopeName(scope)))
                        .toList();
    }

    /** Returns one cohort of each scope of a kind. */
    List<Cohort> listRepresentatives(Scope scope) {
        Set<String> names = new HashSet<>();
        return cohorts.stream()
                .filter(cohort -> scope == Scope.COHORT || names.add(cohort.getScopeName(scope)))
                .toList();
    }

    public String getRobotName(int robotIndex) {
        return "robot-" + Integer.toString(10_000_000 + robotIndex).substring(1);
    }
}
