package dev.koru.gate.detector.incident;

import dev.koru.count.IncidentKind;
import dev.koru.gate.detector.Detector;
import dev.koru.gate.state.Finding;
import dev.koru.gate.state.RolloutContext;
import dev.koru.gate.state.ScopeMapping;
import dev.koru.protocol.wire.Scope;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Keeps the posterior odds of a large rise on the candidate for every <em>cell</em>, which is a scope and a {@linkplain Signals
 * signal}, and reports the likeliest of overlapping cells. It reads every cohort that runs the candidate outside a washout, whether
 * or not a probe has it. The odds rest on a model of the noise, so they only move robots to the old model, and prove nothing.
 */
public final class PosteriorDetector extends Detector {
    /** From these log odds, the harm is clear: no other probe and no switch limit may keep its robots on the candidate. */
    public static final double CLEAR_LOG_ODDS = 12;

    // The prior probability that harm begins with the first stage, and with each later one.
    private static final double FIRST_STAGE_ONSET = 0.25;
    private static final double LATER_STAGE_ONSET = 0.05;

    // The prior rate of later onsets is LATE_ONSET_WEIGHT / (the stage's seconds + LATE_ONSET_SECONDS), or at least
    // MIN_ONSET_RATE.
    private static final double LATE_ONSET_WEIGHT = 0.022;
    private static final double LATE_ONSET_SECONDS = 600;
    private static final double MIN_ONSET_RATE = 2e-7;

    /** The prior probability that harm raises all metrics. */
    private static final double SUM_PRIOR = 0.05;

    /** The other scopes of a cohort can multiply the odds of the best by up to this. */
    private static final double MAX_SUPPORT = 1.5;

    /** A cohort or site needs this much more log likelihood than a wider scope, because there are many. */
    private static final double MIN_CONCENTRATION_GAIN = 6;

    private static final double MIN_CONCENTRATED_SHARE = 0.7;

    private static final long SITE_UPDATE_INTERVAL_MILLIS = 15_000;
    private static final double MAX_IGNORED_CHANGE = 0.03;
    private static final double MIN_LOG_GAIN = 1e-3;
    private static final long REPORT_INTERVAL_MILLIS = 3000;
    private static final long MAX_STAGE_START_DELAY_MILLIS = 30_000;

    // An anomaly waits for the direct rules for up to this time and this many events. A pooled one does so only from
    // MIN_STEEP_RATIO, or briefly if the gross harm rule is close.
    private static final double MAX_DEFERRAL_SECONDS = 15;
    private static final double MAX_FLOOD_DEFERRED_COUNT = 18;

    private static final double MAX_POOLED_DEFERRED_COUNT = 50;

    /** In a small fleet, the gross harm rule counts five events of each site, and has then decided or missed the rise. */
    private static final double MAX_DEFERRED_COUNT_PER_SITE = 7;

    /** With this many expected events per second on a site's canaries, the site rule decides a tenfold rise within its deferral. */
    private static final double MIN_BUSY_SITE_RATE = 0.75;

    private static final double MIN_DEFERRED_SITE_RATIO = 3.5;
    private static final double MAX_SITE_DEFERRAL_SECONDS = 10;
    private static final double MIN_STEEP_RATIO = 5.5;
    private static final double MAX_CLOSE_DEFERRAL_SECONDS = 4;
    private static final long DEFERRAL_STEP_MILLIS = 250;

    private final GrossHarmRule grossHarm;
    private final Signals signals;
    private final int signalCount;
    private final ExpectedRates rates;
    private final OddsTable table;
    private final AnomalyThresholds thresholds;
    private final RepeatFilter repeatFilter;

    private final BitSet exposedCohorts = new BitSet();
    private final BitSet washoutCohorts = new BitSet();
    private final BitSet changedCohorts = new BitSet();

    /** The cells of the cohorts whose latest events may have caused a finding. */
    private final BitSet dueCells = new BitSet();

    private final Map<Integer, Long> reportMillisByCell = new HashMap<>();

    private int stageIndex = -1;
    private int offsetVersion;
    private long tickMillis;
    private long pauseEndMillis;
    private long washoutCheckMillis;
    private long siteUpdateNumber;

    public PosteriorDetector(RolloutContext context, GrossHarmRule grossHarm) {
        super(context);
        this.grossHarm = grossHarm;
        signals = new Signals(layout);
        signalCount = signals.getCount();
        rates = new ExpectedRates(context, signals);
        table = new OddsTable(computePriors(), context.getTimeSeconds());
        repeatFilter = new RepeatFilter(layout.getCohortCount() * signalCount);
        thresholds = new AnomalyThresholds(context, signalCount);
        changedCohorts.set(0, layout.getCohortCount());
    }

    public void inheritScores(PosteriorDetector previous, ScopeMapping mapping) {
        table.inheritOdds(previous.table, mapping, signalCount);
        rates.inheritLevels(previous.rates, mapping);
        thresholds.inheritClears(previous.thresholds);
    }

    public Signals getSignals() {
        return signals;
    }

    public ExpectedRates getRates() {
        return rates;
    }

    /** Must be called when the assignment or the working robots of {@code cohort} change. */
    public void markChanged(int cohort) {
        changedCohorts.set(cohort);
    }

    /** Must be called after the baselines have been refitted. */
    public void readBaselines() {
        rates.readBaselines();
    }

    /** Adds an event that occurred outside a washout. */
    public void addEvent(int cohort, int metric, IncidentKind kind, boolean onCandidate) {
        int signal = signals.findSignal(metric);
        if (signal < 0 || !repeatFilter.acceptEvent(getCell(cohort, signal), kind)) {
            return;
        }
        advanceTime();
        updateChangedCohorts();
        if (kind.isCounted()) {
            rates.getSiteLevel(layout.getSite(cohort)).addEvent(signal, context.getTimeSeconds());
        }
        if (!onCandidate || !exposedCohorts.get(cohort)) {
            return;
        }
        double odds = 0;
        for (int scope : layout.getAllScopes(cohort)) {
            odds += table.addEvent(getCell(scope, signal), rates.getAdditiveRatio(cohort, signal))
                    + table.addEvent(
                            getCell(scope, signals.getSum()), rates.getAdditiveRatio(cohort, signals.getSum()));
        }
        if (odds >= Math.exp(AnomalyThresholds.MIN_LOG_ODDS)) {
            dueCells.set(getCell(cohort, signal));
        }
    }

    /** Adds working time on the candidate that arrived faster than real time. */
    public void addBacklog(int cohort, double workingSeconds) {
        for (int signal = 0; signal < signalCount && exposedCohorts.get(cohort); signal++) {
            for (int scope : layout.getAllScopes(cohort)) {
                table.addExpectedCount(
                        getCell(scope, signal),
                        rates.getToleratedRate(cohort, signal) * workingSeconds,
                        rates.getAdditiveRatio(cohort, signal));
            }
        }
    }

    @Override
    protected void runDueTests() {
        advanceTime();
        updateRates();
        if (dueCells.isEmpty() || tickMillis < pauseEndMillis) {
            return;
        }
        reportMillisByCell.values().removeIf(millis -> tickMillis - millis >= REPORT_INTERVAL_MILLIS);
        dueCells.stream()
                .map(cell -> layout.getSite(cell / signalCount))
                .distinct()
                .forEach(this::flushSite);
        BitSet handledCells = new BitSet();
        for (int due : dueCells.stream().toArray()) {
            dueCells.clear(due);
            int cohort = due / signalCount;
            int first = findBestCell(Arrays.stream(layout.getAllScopes(cohort)), due % signalCount);
            if (!isSignificant(first, cohort) || handledCells.get(first)) {
                continue;
            }
            if (reportMillisByCell.containsKey(first)) {
                handledCells.set(first);
                dueCells.set(due);
                continue;
            }
            handledCells.set(first);
            if (layout.isPooled(first / signalCount)) {
                pauseEndMillis = tickMillis + layout.getScanPauseMillis();
                IntStream.range(layout.getCohortCount(), layout.getFirstPooledScope())
                        .forEach(this::flushSite);
            }
            int best = narrowCell(
                    findBestCell(streamOverlaps(first / signalCount), first % signalCount),
                    cohort,
                    signals.getMetric(due % signalCount));
            int metric = findLeadingMetric(best);
            if (awaitsDirectRules(best, metric)) {
                dueCells.set(due);
                reportMillisByCell.put(first, tickMillis + DEFERRAL_STEP_MILLIS - REPORT_INTERVAL_MILLIS);
                continue;
            }
            if (isSignificant(best, cohort) && reportMillisByCell.putIfAbsent(best, tickMillis) == null) {
                reportMillisByCell.put(first, tickMillis);
                double count = Math.max(1, table.getRunCount(best));
                reportFinding(Finding.ofOdds(
                        best / signalCount,
                        metric,
                        best % signalCount == signals.getSum(),
                        count,
                        count / table.estimateRatio(best)));
            }
        }
    }

    public int getCell(int scope, int signal) {
        return scope * signalCount + signal;
    }

    /** Returns the cell of an anomaly in a metric that has a signal. */
    public int getCell(Finding anomaly) {
        return getCell(
                anomaly.scope(),
                anomaly.concernsAllMetrics() ? signals.getSum() : signals.findSignal(anomaly.metric()));
    }

    public int getScope(int cell) {
        return cell / signalCount;
    }

    public int getSignal(int cell) {
        return cell % signalCount;
    }

    public double getLogOdds(int cell) {
        return Math.log(table.getOdds(cell) + Double.MIN_NORMAL);
    }

    /** Returns the log odds from which {@code cell} is reported. */
    public double getThreshold(int cell) {
        return thresholds.getLogOdds(getScope(cell), getSignal(cell), Math.max(0, table.getRate(cell)));
    }

    /** Returns whether the same events can raise the odds of both cells. */
    public boolean overlaps(int cell, int otherCell) {
        int narrower = Math.min(getScope(cell), getScope(otherCell));
        int wider = Math.max(getScope(cell), getScope(otherCell));
        return signals.shareMetric(getSignal(cell), getSignal(otherCell))
                && (layout.isPooled(wider)
                        ? Arrays.stream(layout.getMembers(narrower)).anyMatch(cohort -> layout.isMember(cohort, wider))
                        : layout.isMember(layout.getMembers(narrower)[0], wider));
    }

    /** Lowers the log odds of {@code cell} to {@code maxLogOdds}, and those of the overlapping cells by as much.  */
    public void limitOdds(int cell, double maxLogOdds) {
        double excess = Math.max(0, getLogOdds(cell) - maxLogOdds);
        if (excess > 0) {
            streamCells(streamOverlaps(getScope(cell)), getSignal(cell))
                    .forEach(other -> table.scaleOdds(other, Math.exp(-excess)));
        }
    }

    /** Sets the log odds of the cell of a new probe, and makes no overlapping cell likelier. */
    public void adoptOdds(int cell, double logOdds) {
        limitOdds(cell, logOdds);
        capOverlappingOdds(cell, logOdds);
        // Another detector or replica has the evidence.
        if (getLogOdds(cell) < logOdds - 1) {
            table.setOdds(cell, Math.exp(logOdds));
        }
    }

    /** Lowers the log odds of each cell that overlaps {@code cell} to at most {@code maxLogOdds}. */
    public void capOverlappingOdds(int cell, double maxLogOdds) {
        double maxOdds = Math.exp(maxLogOdds);
        streamCells(streamOverlaps(getScope(cell)), getSignal(cell))
                .filter(other -> table.getOdds(other) > maxOdds)
                .forEach(other -> table.scaleOdds(other, maxOdds / table.getOdds(other)));
    }

    /** Reports the anomaly of {@code cell} again at once, because the step that started its probe was refused. */
    public void repeatReport(int cell) {
        reportMillisByCell.clear();
        int signal = signals.findSignal(findLeadingMetric(cell));
        Arrays.stream(layout.getMembers(getScope(cell)))
                .filter(context.assignments::isOnCandidate)
                .findFirst()
                .ifPresent(cohort -> dueCells.set(getCell(cohort, signal)));
    }

    /** Records that a probe of {@code robotCount} robots has ended without a rollback. */
    public void recordClear(int cell, int robotCount) {
        thresholds.addClear(getScope(cell), getSignal(cell), robotCount);
    }

    /** Returns the cell with the highest odds among those of {@code scopes} that share a metric with {@code signal}. */
    public int findBestCell(IntStream scopes, int signal) {
        return streamCells(scopes, signal)
                .reduce((best, cell) -> table.getOdds(cell) > table.getOdds(best) ? cell : best)
                .orElseThrow();
    }

    /** Returns the metric of {@code cell}, or for the sum of all metrics the one with the highest odds in its scope. */
    private int findLeadingMetric(int cell) {
        return signals.getMetric(
                getSignal(cell) != signals.getSum()
                        ? getSignal(cell)
                        : IntStream.range(0, signals.getSum())
                                .boxed()
                                .max(Comparator.comparingDouble(
                                        signal -> table.getOdds(getCell(getScope(cell), signal))))
                                .orElseThrow());
    }

    private IntStream streamCells(IntStream scopes, int signal) {
        IntPredicate sharesMetric = other -> signals.shareMetric(signal, other);
        return scopes.flatMap(
                scope -> IntStream.range(0, signalCount).filter(sharesMetric).map(other -> getCell(scope, other)));
    }

    private IntStream streamOverlaps(int scope) {
        BitSet overlaps = new BitSet();
        for (int cohort : layout.getMembers(scope)) {
            for (int other : layout.getAllScopes(cohort)) {
                overlaps.set(other);
            }
        }
        return overlaps.stream();
    }

    /**
     * Returns whether the rise is so steep that a rule without an experiment may decide it within seconds, or find a flood in it.
     * That costs fewer events than a proof, and a withdrawal would remove its data.
     */
    private boolean awaitsDirectRules(int cell, int metric) {
        double count = table.getRunCount(cell);
        double seconds = table.getRunSeconds(cell);
        if (count < MAX_FLOOD_DEFERRED_COUNT) {
            int[] cohorts = Arrays.stream(layout.getMembers(getScope(cell)))
                    .filter(exposedCohorts::get)
                    .toArray();
            FloodCounts latest = FloodCounts.readLatestCounts(context, metric, cohorts);
            if (latest.isEarlyRise() && !latest.isFlood()) {
                return true;
            }
        }
        int scope = getScope(cell);
        double ratio = count / (table.getRate(cell) * seconds);
        if (!layout.isPooled(scope)) {
            boolean awaitsSiteRule = !layout.isCohort(scope)
                    && !context.stage.getSchedule().isLast()
                    && table.getRate(cell) >= MIN_BUSY_SITE_RATE;
            return awaitsSiteRule
                    && seconds
                            < (ratio >= MIN_DEFERRED_SITE_RATIO
                                    ? MAX_SITE_DEFERRAL_SECONDS
                                    : MAX_CLOSE_DEFERRAL_SECONDS);
        }
        boolean close = grossHarm.isClose(scope, metric);
        double closeCount =
                Math.min(3 * MAX_POOLED_DEFERRED_COUNT, MAX_DEFERRED_COUNT_PER_SITE * layout.getSiteCount());
        if (seconds < MAX_DEFERRAL_SECONDS
                && ratio >= MIN_STEEP_RATIO
                && count < Math.max(MAX_POOLED_DEFERRED_COUNT, close ? closeCount : 0)) {
            return true;
        }
        if (seconds >= MAX_CLOSE_DEFERRAL_SECONDS || !grossHarm.isRawScoreClose(scope, metric)) {
            return false;
        }
        if (!close) {
            context.earlyEvidence.recordUse();
        }
        return true;
    }

    /**
     * Returns {@code cohort} or its site instead of {@code cell} if the events are concentrated there, and moves the odds to it. The odds
     * cannot show that: no hypothesis of a narrow scope is as steep as a flood or an obstruction.
     */
    private int narrowCell(int cell, int cohort, int metric) {

        int narrowest = cell;
        double gain = MIN_CONCENTRATION_GAIN;
        for (int scope : new int[] {cohort, layout.getSite(cohort)}) {
            int local = getCell(scope, getSignal(cell));
            if (scope < getScope(cell)
                    && layout.isMember(cohort, getScope(cell))
                    && computeConcentration(local, cell) > gain) {
                gain = computeConcentration(local, cell);
                narrowest = local;
            }
        }
        if (layout.isMember(cohort, getScope(cell)) && isOnlyFlood(cohort, getScope(cell), metric)) {
            narrowest = getCell(cohort, getSignal(cell));
        }
        if (narrowest != cell) {
            double logOdds = getLogOdds(cell);
            for (int scope : layout.getAllScopes(cohort)) {
                int wider = getCell(scope, getSignal(cell));
                if (wider > narrowest) {
                    table.scaleOdds(wider, Math.exp(-gain));
                }
            }
            table.scaleOdds(narrowest, Math.max(1, Math.exp(logOdds - getLogOdds(narrowest))));
        }
        return narrowest;
    }

    /** The odds cannot tell {@code cohort} from {@code scope} if the others are on the old model, but a flood in them would show at once. */
    private boolean isOnlyFlood(int cohort, int scope, int metric) {
        FloodCounts own = FloodCounts.readLatestCounts(context, metric, new int[] {cohort});
        return own.isFlood()
                && own.rawCount()
                        >= MIN_CONCENTRATED_SHARE
                                * FloodCounts.readLatestCounts(context, metric, layout.getMembers(scope))
                                        .rawCount();
    }

    /** Returns the log likelihood ratio that {@code local} has more than its share of the latest events of {@code cell}. */
    private double computeConcentration(int local, int cell) {
        double count = table.getRunCount(cell);
        double localCount = table.getOdds(local) == 0 ? 0 : Math.min(count, table.getRunCount(local));
        double share = table.getRate(local) / table.getRate(cell);

        if (!(share > 0 && localCount > Math.max(share, MIN_CONCENTRATED_SHARE) * count)) {
            return 0;
        }
        double restCount = count - localCount;
        return localCount * Math.log(localCount / (share * count))
                + (restCount > 0 ? restCount * Math.log(restCount / ((1 - share) * count)) : 0);
    }

    private boolean isSignificant(int cell, int cohort) {
        double odds = table.getOdds(cell);
        double totalOdds = Arrays.stream(layout.getAllScopes(cohort))
                .mapToDouble(scope -> table.getOdds(getCell(scope, getSignal(cell))))
                .sum();
        return Math.log(Math.max(odds, Math.min(totalOdds, MAX_SUPPORT * odds))) >= getThreshold(cell);
    }

    /** Each kind of scope has the same share, and so has each scope of a kind. A class of one cohort, or of all, repeats another scope. */
    private float[] computePriors() {
        Map<Scope.Kind, Integer> scopeCounts = new HashMap<>();
        IntStream.range(0, layout.getScopeCount())
                .forEach(scope -> scopeCounts.merge(layout.describeScope(scope).getKind(), 1, Integer::sum));
        float[] priors = new float[layout.getScopeCount() * signalCount];
        for (int cell = 0; cell < priors.length; cell++) {
            int scope = getScope(cell);
            int memberCount = layout.getMembers(scope).length;
            boolean duplicate = layout.isPooled(scope)
                    && scope != layout.getFleetScope()
                    && (memberCount == 1 || memberCount == layout.getCohortCount());
            // An obstruction raises all metrics of its cohort.
            double sumPrior = signals.getSum() < 2 || layout.isCohort(scope) ? 0 : SUM_PRIOR;
            double signalPrior = getSignal(cell) == signals.getSum() ? sumPrior : (1 - sumPrior) / signals.getSum();
            priors[cell] = duplicate
                    ? 0
                    : (float) (signalPrior
                            / scopeCounts.size()
                            / scopeCounts.getOrDefault(
                                    layout.describeScope(scope).getKind(), 1));
        }
        return priors;
    }

    private void advanceTime() {
        if (context.getTimeMillis() == tickMillis) {
            return;
        }
        // An assignment changes after the tests of its tick, and takes effect from that time.
        updateChangedCohorts();
        tickMillis = context.getTimeMillis();
        double stageSeconds = (double) context.stage.getElapsedMillis() / 1000;
        table.advanceTime(
                context.getTimeSeconds(),
                Math.max(MIN_ONSET_RATE, LATE_ONSET_WEIGHT / (stageSeconds + LATE_ONSET_SECONDS)));
        if (stageIndex != context.stage.getIndex()) {
            stageIndex = context.stage.getIndex();
            if (context.stage.getElapsedMillis() <= MAX_STAGE_START_DELAY_MILLIS) {
                table.addOnset(stageIndex == 0 ? FIRST_STAGE_ONSET : LATER_STAGE_ONSET);
            }
        }
        if (tickMillis - washoutCheckMillis >= 1000) {
            washoutCheckMillis = tickMillis;
            changedCohorts.or(washoutCohorts);
        }
        updateChangedCohorts();
    }

    /** The sites take turns, so that no call updates the whole fleet. */
    private void updateRates() {
        if (offsetVersion != context.offsets.getVersion()) {
            offsetVersion = context.offsets.getVersion();
            rates.readBaselines();
            siteUpdateNumber = 0;
        }
        updateChangedCohorts();
        int siteCount = layout.getSiteCount();
        long dueNumber = tickMillis * siteCount / SITE_UPDATE_INTERVAL_MILLIS;
        for (long number = Math.max(siteUpdateNumber, dueNumber - siteCount); number < dueNumber; number++) {
            int site = layout.getCohortCount() + Math.floorMod(number, siteCount);
            flushSite(site);
            rates.updateSite(site, washoutCohorts);
            for (int cohort : layout.getMembers(site)) {
                updateCohort(cohort);
            }
        }
        siteUpdateNumber = dueNumber;
    }

    private void updateChangedCohorts() {
        for (int cohort = changedCohorts.nextSetBit(0); cohort >= 0; cohort = changedCohorts.nextSetBit(cohort + 1)) {
            washoutCohorts.set(cohort, context.assignments.isInWashout(cohort));
            exposedCohorts.set(cohort, context.assignments.isOnCandidate(cohort) && !washoutCohorts.get(cohort));
            updateCohort(cohort);
            if (context.assignments.isRevertedByGate(cohort)) {
                limitRevertedOdds(cohort);
                limitRevertedOdds(layout.getSite(cohort));
            }
        }
        changedCohorts.clear();
    }

    /** Makes the odds of overlapping scopes relative to the rollback of {@code scope}, whose own would otherwise hide their rises for good. */
    private void limitRevertedOdds(int scope) {
        if (context.streamEligible(scope).findAny().isEmpty()) {
            IntStream.range(0, signalCount).forEach(signal -> limitOdds(getCell(scope, signal), 0));
        }
    }

    private void updateCohort(int cohort) {
        int workingCount = exposedCohorts.get(cohort) ? context.observations.getCandidateWorkingCount(cohort) : 0;
        for (int signal = 0; signal < signalCount; signal++) {
            double rate = workingCount == 0 ? 0 : rates.getToleratedRate(cohort, signal) * workingCount;
            double change = rate - table.getRate(getCell(cohort, signal));
            double additiveRatio = rates.getAdditiveRatio(cohort, signal);
            double addedChange =
                    rate * (additiveRatio - OddsTable.NULL_RATIO) - table.getAddedRate(getCell(cohort, signal));
            // The robots' first summary brings a second of events.
            double firstCount = change > rate / 4 ? change : 0;
            for (int position = 0;
                    Math.abs(change) + Math.abs(addedChange) / additiveRatio > MAX_IGNORED_CHANGE * rate
                            && position < layout.getAllScopes(cohort).length;
                    position++) {
                int cell = getCell(layout.getAllScopes(cohort)[position], signal);
                table.addRate(cell, change, addedChange);
                table.addExpectedCount(cell, firstCount, additiveRatio);
            }
        }
    }

    /**
     * Moves the evidence about a shock at {@code site} to the scopes that have an exposed cohort there. Each gets the part that its
     * own events supply: the others would show the shock under either hypothesis.
     */
    private void flushSite(int site) {
        SiteLevel level = rates.getSiteLevel(site);
        level.advanceFilters(context.getTimeSeconds());
        for (int signal = 0; signal < signalCount; signal++) {
            double logGain = level.takeLogGain(signal);
            if (Math.abs(logGain) < MIN_LOG_GAIN) {
                continue;
            }
            for (int cohort : layout.getMembers(site)) {
                double share = exposedCohorts.get(cohort) ? rates.computeSiteShare(cohort, signal) : 0;
                for (int position = 0; share > 0 && position < layout.getAllScopes(cohort).length; position++) {
                    table.addLogGain(getCell(layout.getAllScopes(cohort)[position], signal), share * logGain);
                }
            }
        }
    }
}
