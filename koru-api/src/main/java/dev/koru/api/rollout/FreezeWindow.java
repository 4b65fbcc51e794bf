package dev.koru.api.rollout;

import dev.koru.api.ApiException;
import dev.koru.api.Validation;
import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeParseException;
import java.time.zone.ZoneOffsetTransition;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * A period of local time in which no cohort of the sites receives a candidate. It never blocks a rollback.
 *
 * <p>With two times of day, the window recurs. With two dates, each with an optional time of day, it occurs once. If a
 * clock change repeats a local time, the window starts at the first occurrence and ends at the second.
 *
 * @param sites all sites if empty
 * @param timeZone an IANA name such as {@code Europe/Berlin}. It is text, because JDK updates differ in the zones that they know
 * @param days days on which a recurring window starts; every day if empty
 * @param start a time of day, a date, or a date with a time
 * @param end a time of day is exclusive, and falls on the next day unless it is after {@code start}; a date without a
 *     time includes that day
 */
public record FreezeWindow(List<String> sites, String timeZone, List<DayOfWeek> days, String start, String end) {
    /** One occurrence of a window. {@code end} is exclusive. */
    public record Occurrence(Instant start, Instant end) {
        public boolean contains(Instant time) {
            return !time.isBefore(start) && time.isBefore(end);
        }
    }

    public FreezeWindow {
        Validation.require(hasDate(start) == hasDate(end), "start and end must both be times of day, or both be dates");
        try {
            if (hasDate(start)) {
                Validation.require(days.isEmpty(), "days applies only to a window without dates");
                Validation.require(
                        parseDateTime(start, 0).isBefore(parseDateTime(end, 1)),
                        "end " + end + " must be after start " + start);
            } else {
                start = LocalTime.parse(start).toString();
                end = LocalTime.parse(end).toString();
            }
        } catch (DateTimeParseException e) {
            throw ApiException.invalid(
                    "start and end must have the form 08:00, 2027-12-20 or 2027-12-20T08:00, but one is "
                            + Validation.quote(e.getParsedString()));
        }
    }

    public FreezeWindow(List<String> sites, ZoneId timeZone, List<DayOfWeek> days, String start, String end) {
        this(sites, timeZone.getId(), days, start, end);
    }

    /** Creates a recurring window. */
    public FreezeWindow(List<String> sites, ZoneId timeZone, List<DayOfWeek> days, LocalTime start, LocalTime end) {
        this(sites, timeZone, days, start.toString(), end.toString());
    }

    public boolean isActive(String site, Instant time) {
        return coversSite(site) && isActiveAt(time);
    }

    public boolean coversSite(String site) {
        return sites.isEmpty() || sites.contains(site);
    }

    public boolean isActiveAt(Instant time) {
        return listOccurrences(time).stream().anyMatch(occurrence -> occurrence.contains(time));
    }

    /** Returns the time zone, or empty if this JDK does not know it. */
    public Optional<ZoneId> findZone() {
        try {
            return Optional.of(ZoneId.of(timeZone));
        } catch (DateTimeException unknownZone) {
            return Optional.empty();
        }
    }

    /**
     * Lists at least the occurrences that overlap the hour from {@code time}. If the time zone is unknown, each lasts as long
     * as it is active at any UTC offset.
     */
    public List<Occurrence> listOccurrences(Instant time) {
        Optional<ZoneId> zone = findZone();
        if (hasDate(start)) {
            return List.of(createOccurrence(zone, parseDateTime(start, 0), parseDateTime(end, 1)));
        }
        LocalTime startTime = LocalTime.parse(start);
        LocalTime endTime = LocalTime.parse(end);
        LocalDate today = LocalDate.ofInstant(time, zone.orElse(ZoneOffset.UTC));
        // A clock change at midnight can move the local date in either direction.
        return today.minusDays(2)
                .datesUntil(today.plusDays(2))
                .filter(date -> days.isEmpty() || days.contains(date.getDayOfWeek()))
                .map(date -> createOccurrence(
                        zone,
                        date.atTime(startTime),
                        date.plusDays(endTime.isAfter(startTime) ? 0 : 1).atTime(endTime)))
                .toList();
    }

    /** Returns the end of the window as a phrase that can follow "until". */
    public String describeEnd() {
        return (end.contains(":") ? "" : "the end of ") + end + " (" + timeZone
                + (findZone().isPresent() ? ")" : ", which this controller's JDK does not know)");
    }

    private static Occurrence createOccurrence(Optional<ZoneId> zone, LocalDateTime from, LocalDateTime to) {
        return new Occurrence(
                toInstant(from, zone.orElse(ZoneOffset.MAX), ZonedDateTime::withEarlierOffsetAtOverlap),
                toInstant(to, zone.orElse(ZoneOffset.MIN), ZonedDateTime::withLaterOffsetAtOverlap));
    }

    /** A local time that a clock change skips is reached at the moment of the change. */
    private static Instant toInstant(LocalDateTime local, ZoneId zone, UnaryOperator<ZonedDateTime> overlapResolver) {
        ZoneOffsetTransition transition = zone.getRules().getTransition(local);
        return transition != null && transition.isGap()
                ? transition.getInstant()
                : overlapResolver.apply(local.atZone(zone)).toInstant();
    }

    private static boolean hasDate(String bound) {
        return bound.contains("-");
    }

    /** A date without a time of day stands for the midnight {@code dayOffset} days after its start. */
    private static LocalDateTime parseDateTime(String bound, int dayOffset) {
        return bound.contains(":")
                ? LocalDateTime.parse(bound.replace(' ', 'T'))
                : LocalDate.parse(bound).plusDays(dayOffset).atStartOfDay();
    }
}
