package dev.koru.agent.report;

import dev.koru.agent.storage.AgentState;
import dev.koru.protocol.report.ActivationLimits;
import dev.koru.protocol.report.RobotLimits;
import dev.koru.protocol.wire.ActivationLog;
import dev.koru.protocol.wire.RobotStatus;
import dev.koru.runtime.DeadlineTimer;
import dev.koru.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the periods in which each model ran, until the partition has stored them. They go with each status. They are saved only
 * while no summary is acknowledged, so a connected robot writes nothing. Confined to the agent's event loop.
 */
public final class ActivationRecorder {
    /** Acknowledgements are up to 2 s apart, and their summaries up to 2 s old. */
    private static final long SAVE_PERIOD_MILLIS = 5000;

    private static final long UNSENT = Long.MAX_VALUE;

    /** The last summary that is known to be stored. {@code endMillis} is on the agent's clock. {@code laterDelaysMillis} grows. */
    private record Contact(long bootId, long summarySequence, long endMillis, List<Integer> laterDelaysMillis) {}

    private static final class Period {
        final String component;
        final long modelId;
        final int cohortNumber;
        final long startMillis;
        long endMillis;
        boolean open;

        /** The partition knows the start, so while the period is open, any later summary replaces it. */
        boolean continued;

        /** For a period of an earlier boot of the kernel. */
        ActivationLog.@Nullable Contact earlierContact;

        /** Whether a wall clock has converted the times. */
        boolean converted;

        /** The acknowledgement of this summary shows that the partition has the period. */
        long deliverySequence = UNSENT;

        Period(String component, long modelId, int cohortNumber, long startMillis) {
            this.component = component;
            this.modelId = modelId;
            this.cohortNumber = cohortNumber;
            this.startMillis = startMillis;
            endMillis = startMillis;
        }
    }

    private final EventLoop eventLoop;
    private final LongFunction<OptionalLong> summaryEndFinder;
    private final DeadlineTimer saveTimer;
    private final Map<String, Long> runningModelIds = new TreeMap<>();
    private final List<Period> periods = new ArrayList<>(0);
    private Consumer<ActivationLog> saver = log -> {};
    private @Nullable Contact contact;
    private long bootId;
    private int cohortNumber;
    private long saveMillis;
    private long contactTimeoutMillis = SAVE_PERIOD_MILLIS;
    private boolean saved;
    private boolean supported;

    /** {@code summaryEndFinder} returns the end time of the unacknowledged summary with a sequence number, while it is queued. */
    ActivationRecorder(EventLoop eventLoop, LongFunction<OptionalLong> summaryEndFinder) {
        this.summaryEndFinder = summaryEndFinder;
        this.eventLoop = eventLoop;
        saveTimer = new DeadlineTimer(eventLoop, this::savePeriods);
        saveMillis = eventLoop.getTimeMillis();
    }

    /** Continues the log that {@code state} has. {@code newSaver} replaces that with a log whose ages end now. */
    public void start(long newBootId, AgentState state, Consumer<ActivationLog> newSaver) {
        bootId = newBootId;
        saver = newSaver;
        saved = state.hasActivationLog();
        // A wall clock that is behind would put the periods in the future.
        long savedMillis = Math.min(state.getActivationTime().getClockMillis(), eventLoop.getTimeMillis());
        for (ActivationLog.Period stored : state.getActivationLog().getPeriodsList()) {
            Period period = new Period(
                    stored.getComponent(),
                    stored.getModelId(),
                    stored.getCohortNumber(),
                    savedMillis - stored.getAgeMillis());
            period.endMillis += stored.getDurationMillis();
            period.converted =
                    stored.getConverted() || state.getActivationTime().getConverted();
            ActivationLog.Contact last = stored.getContact();
            if (stored.hasContact() && period.converted) {
                period.earlierContact = last;
            } else if (stored.hasContact()) {
                contact = new Contact(
                        last.getBootId(),
                        last.getSummarySequence(),
                        period.startMillis - last.getDelayMillis(),
                        last.getLaterDelaysMillisList());
            }
            periods.add(period);
        }
    }

    /** Declares that the cluster reads the log. A gateway of 9eedafde rejects a status of its size. */
    public void markSupported() {
        supported = true;
    }

    /** Declares the usual time between two summaries, and that acknowledgements are {@code delayMillis} further apart than usual. */
    void setFramePeriod(int periodMillis, int delayMillis) {
        contactTimeoutMillis =
                SAVE_PERIOD_MILLIS + delayMillis + Math.max(0, periodMillis - RobotLimits.MAX_SUMMARY_PERIOD_MILLIS);
    }

    public void setCohort(int newCohortNumber) {
        cohortNumber = newCohortNumber;
    }

    /** {@code modelId} is 0 if no model runs. */
    public void setRunningModel(String component, long modelId) {
        if (Long.valueOf(modelId).equals(runningModelIds.get(component))) {
            return;
        }
        if (lacksContact(eventLoop.getTimeMillis())) {
            addUnreportedTime(component);
        }
        Period previous = findOpenPeriod(component);
        if (previous != null) {
            previous.endMillis = eventLoop.getTimeMillis();
            previous.open = false;
            previous.deliverySequence = UNSENT;
        }
        runningModelIds.put(component, modelId);
        addPeriod(component, modelId, eventLoop.getTimeMillis());
        if (lacksContact(eventLoop.getTimeMillis())) {
            savePeriods();
        } else if (!saveTimer.isPending()) {
            saveTimer.setDelay(contactTimeoutMillis);
        }
    }

    /** Returns whether a report that ends at {@code endMillis} requires {@link #saveRunningModels}, if a candidate runs. */
    public boolean isSaveDue(long endMillis) {
        return lacksContact(endMillis) && endMillis - saveMillis >= SAVE_PERIOD_MILLIS;
    }

    /** A candidate ends with its agent, so without contact its last sign of running is saved. */
    public void saveRunningModels() {
        runningModelIds.keySet().forEach(this::addUnreportedTime);
        savePeriods();
    }

    /** Adds the log to a status that precedes the summary {@code nextSummarySequence} on its connection. */
    void completeStatus(RobotStatus.Builder status, long nextSummarySequence) {
        if (supported) {
            periods.forEach(period -> period.deliverySequence = nextSummarySequence);
            status.setActivationLog(createLog(false));
        }
    }

    /** A summary of a new connection shows nothing about the statuses of the previous one. */
    void onConnected() {
        periods.forEach(period -> period.deliverySequence = UNSENT);
    }

    void onSummaryStored(long sequence, long endMillis) {
        contact = new Contact(bootId, sequence, endMillis, new ArrayList<>(0));
        // Until the cluster reads the log, it takes the reports as evidence.
        if (periods.removeIf(period ->
                        !supported || period.deliverySequence <= sequence || (period.continued && period.open))
                && saved) {
            savePeriods();
        }
        if (periods.isEmpty()) {
            saveTimer.cancel();
        }
    }

    private boolean lacksContact(long timeMillis) {
        return contact != null && timeMillis - contact.endMillis() > contactTimeoutMillis;
    }

    /** Opens a period from the last contact on, unless the running model has one. */
    public void addUnreportedTime(String component) {
        Long modelId = runningModelIds.get(component);
        if (contact != null && modelId != null && findOpenPeriod(component) == null) {
            addPeriod(component, modelId, contact.endMillis()).continued = true;
        }
    }

    private Period addPeriod(String component, long modelId, long startMillis) {
        if (periods.size() == ActivationLimits.MAX_PERIOD_COUNT) {
            periods.remove(0);
        }
        Period period = new Period(component, modelId, cohortNumber, startMillis);
        period.open = true;
        periods.add(period);
        return period;
    }

    private @Nullable Period findOpenPeriod(String component) {
        return periods.stream()
                .filter(period -> period.open && period.component.equals(component))
                .findFirst()
                .orElse(null);
    }

    private void savePeriods() {
        saveMillis = eventLoop.getTimeMillis();
        saved = !periods.isEmpty();
        recordLaterSummaries();
        saver.accept(createLog(true));
    }

    /** The partition dates a saved period by its last summary, which can be one of these. */
    private void recordLaterSummaries() {
        while (contact != null
                && contact.bootId() == bootId
                && contact.laterDelaysMillis().size() < ActivationLimits.MAX_LATER_SUMMARY_COUNT) {
            OptionalLong endMillis = summaryEndFinder.apply(
                    contact.summarySequence() + contact.laterDelaysMillis().size() + 1);
            if (endMillis.isEmpty()) {
                return;
            }
            long delayMillis = endMillis.getAsLong() - contact.endMillis();
            contact.laterDelaysMillis().add((int) Math.max(0, Math.min(Integer.MAX_VALUE, delayMillis)));
        }
    }

    private ActivationLog createLog(boolean forDisk) {
        long nowMillis = eventLoop.getTimeMillis();
        ActivationLog.Builder log = ActivationLog.newBuilder();
        for (Period period : periods) {
            ActivationLog.Period.Builder entry = log.addPeriodsBuilder()
                    .setComponent(period.component)
                    .setModelId(period.modelId)
                    .setCohortNumber(period.cohortNumber)
                    .setAgeMillis(Math.max(0, nowMillis - period.startMillis))
                    .setDurationMillis((period.open ? nowMillis : period.endMillis) - period.startMillis)
                    .setOpen(period.open)
                    .setConverted(period.converted);
            if (period.earlierContact != null) {
                entry.setContact(period.earlierContact);
            } else if (forDisk && contact != null && !period.converted) {
                entry.getContactBuilder()
                        .setBootId(contact.bootId())
                        .setSummarySequence(contact.summarySequence())
                        .addAllLaterDelaysMillis(contact.laterDelaysMillis())
                        .setDelayMillis(period.startMillis - contact.endMillis());
            }
        }
        return log.build();
    }
}
