package dev.koru.controller.gate;

import dev.koru.api.rollout.FreezeWindow;
import dev.koru.protocol.wire.FleetTable;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The frozen sites of one rollout over time. It evaluates the windows only when one starts or ends. Not thread-safe. */
final class FreezeSchedule {
    private static final Logger LOG = LoggerFactory.getLogger(FreezeSchedule.class);
    /** As far ahead as {@link FreezeWindow#listOccurrences} is complete. */
    private static final Duration MAX_VALIDITY = Duration.ofHours(1);

    private final List<FreezeWindow> windows;
    private final Set<String> frozenSiteNames = new HashSet<>();
    private boolean allSitesFrozen;
    private Instant evaluationTime = Instant.MIN;
    private Instant expiryTime = Instant.MIN;

    FreezeSchedule(List<FreezeWindow> windows) {
        this.windows = windows;
        windows.stream()
                .filter(window -> window.findZone().isEmpty())
                .map(FreezeWindow::timeZone)
                .distinct()
                .forEach(zone -> LOG.warn(
                        "This JDK does not know the time zone {}, so its freeze windows apply at every UTC offset; update the JDK",
                        zone));
    }

    /** Returns the ids of the sites for which a window is active at {@code time}, in ascending order. */
    List<Integer> listFrozenSites(FleetTable table, Instant time) {
        if (time.isBefore(evaluationTime) || !time.isBefore(expiryTime)) {
            evaluateWindows(time);
        }
        return IntStream.range(0, allSitesFrozen || !frozenSiteNames.isEmpty() ? table.getSitesCount() : 0)
                .filter(siteId -> allSitesFrozen
                        || frozenSiteNames.contains(table.getSites(siteId).getName()))
                .boxed()
                .toList();
    }

    private void evaluateWindows(Instant time) {
        frozenSiteNames.clear();
        allSitesFrozen = false;
        evaluationTime = time;
        expiryTime = time.plus(MAX_VALIDITY);
        for (FreezeWindow window : windows) {
            for (FreezeWindow.Occurrence occurrence : window.listOccurrences(time)) {
                if (occurrence.contains(time)) {
                    allSitesFrozen |= window.sites().isEmpty();
                    frozenSiteNames.addAll(window.sites());
                }
                Instant change = occurrence.start().isAfter(time) ? occurrence.start() : occurrence.end();
                if (change.isAfter(time) && change.isBefore(expiryTime)) {
                    expiryTime = change;
                }
            }
        }
    }
}
