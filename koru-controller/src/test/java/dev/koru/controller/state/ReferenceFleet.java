package dev.koru.controller.state;

import dev.koru.api.rollout.RolloutState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rules of docs/controller.md, with one plain object per cohort and no shared code with the state machine. An operation
 * returns false, and changes nothing, if the manual refuses it.
 */
final class ReferenceFleet {
    /** A known-good model, and the rollout that promoted it or null for a baseline. */
    record Entry(String model, @Nullable Release release) {}

    /** What a cohort's directive must contain. An empty name means no model. */
    record Slots(String candidate, String knownGood, List<String> fallbacks, Set<String> revoked) {
        String getRunningModel() {
            return candidate.isEmpty() ? knownGood : candidate;
        }
    }

    static final class Group {
        final int site;
        final int task;

        /** Newest first. */
        List<Entry> history = new ArrayList<>();

        /** The history that a restore has cleared, until the next baseline. */
        List<Entry> cleared = new ArrayList<>();

        boolean copiedAfterRestore;
        boolean neverAssigned;

        Set<String> revoked = new HashSet<>();

        @Nullable
        Release lastWithdrawn;

        Group(int site, int task) {
            this.site = site;
            this.task = task;
        }

        List<String> listModels() {
            return history.stream().map(Entry::model).distinct().toList();
        }

        List<Entry> listLastKnownEntries() {
            return Stream.concat(history.stream(), cleared.stream().filter(entry -> !revoked.contains(entry.model)))
                    .toList();
        }

        List<String> listLastKnownModels() {
            return listLastKnownEntries().stream().map(Entry::model).distinct().toList();
        }

        boolean hasModelFromOtherDecision(Release release) {
            return listLastKnownModels().indexOf(release.model) == 0
                    && listLastKnownEntries().get(0).release != release;
        }

        boolean mayHaveCopied(Release release) {
            return (listLastKnownEntries().isEmpty() && !neverAssigned)
                    || copiedAfterRestore
                    || listLastKnownEntries().contains(new Entry(release.model, release));
        }

        void pushEntry(Entry entry) {
            history.add(0, entry);
            history = new ArrayList<>(history.stream().limit(8).toList());
        }

        void resumeHistory(String model, @Nullable Release interrupted, boolean isMember) {
            boolean isPromotion =
                    interrupted != null && isMember && !getLastKnownGood().equals(model);
            boolean known = !isPromotion && listLastKnownModels().contains(model);
            history = new ArrayList<>(listLastKnownEntries().stream()
                    .dropWhile(entry -> known && !entry.model.equals(model))
                    .toList());
            cleared = new ArrayList<>();
            copiedAfterRestore = false;
            neverAssigned = false;
            if (!known) {
                pushEntry(new Entry(model, history.isEmpty() && !isPromotion ? null : interrupted));
            }
        }

        String getKnownGood() {
            return history.isEmpty() ? "" : history.get(0).model;
        }

        String getLastKnownGood() {
            return listLastKnownModels().stream().findFirst().orElse("");
        }

        boolean canRevert(Release release) {
            return listModels().size() > 1 && history.get(0).release == release;
        }

        boolean canRevertAfterBaseline(Release release) {
            return listLastKnownModels().size() > 1 && listLastKnownEntries().get(0).release == release;
        }

        void returnToFallback() {
            String model = getKnownGood();
            while (getKnownGood().equals(model)) {
                history.remove(0);
            }
        }
    }

    static final class Release {
        final String model;
        final Set<Integer> targets;
        final Set<Integer> members;
        final Set<Integer> reached = new HashSet<>();
        final Set<Integer> exposed = new HashSet<>();
        final Set<Integer> rolledBack = new HashSet<>();
        final Set<Integer> excluded = new HashSet<>();
        /** A rollback can still name these, and only a retry gives them the model again. */
        final Set<Integer> withdrawn = new HashSet<>();

        final Set<Integer> promoted = new HashSet<>();

        /** True for the candidate arm. */
        final Map<Integer, Boolean> arms = new HashMap<>();

        RolloutState state = RolloutState.RUNNING;
        int stageIndex;
        boolean watched;
        boolean interrupted;
        boolean reconstructed;

        Release(String model, Set<Integer> targets) {
            this.model = model;
            this.targets = targets;
            members = new HashSet<>(targets);
        }

        void reachCohorts(Set<Integer> cohortIds) {
            cohortIds.stream().filter(members::contains).forEach(reached::add);
            exposed.addAll(reached);
        }

        void removeCohorts(Set<Integer> cohortIds) {
            members.removeAll(cohortIds);
            arms.keySet().removeAll(cohortIds);
        }

        void excludeCohorts(Set<Integer> cohortIds) {
            boolean hadMembers = !members.isEmpty();
            cohortIds.stream().filter(members::contains).forEach(excluded::add);
            removeCohorts(cohortIds);
            if (hadMembers && members.isEmpty()) {
                endWith(RolloutState.CANCELLED);
            }
        }

        void endWith(RolloutState finalState) {
            state = finalState;
            watched = false;
            arms.clear();
        }
    }

    static final int STAGE_COUNT = 3;

    final List<Group> cohorts = new ArrayList<>();
    final List<Release> releases = new ArrayList<>();
    final Set<String> recalled = new HashSet<>();
    private boolean restored;
    final Set<String> deleted = new HashSet<>();

    /** By robot id, the present cohort or the last one of a retired robot. */
    final List<Integer> robotCohorts = new ArrayList<>();

    final Set<Integer> retiredRobots = new HashSet<>();

    Slots getSlots(int cohortId) {
        Group cohort = cohorts.get(cohortId);
        List<String> models = new ArrayList<>(cohort.listModels());
        String candidate = "";
        Release promoter = models.isEmpty() ? null : cohort.history.get(0).release;
        if (promoter != null && promoter.arms.containsKey(cohortId)) {
            String suspect = models.get(0);
            models = cohort.history.stream()
                    .map(Entry::model)
                    .dropWhile(suspect::equals)
                    .distinct()
                    .collect(Collectors.toCollection(ArrayList::new));
            candidate = promoter.arms.get(cohortId) ? suspect : "";
        }
        String knownGood = models.isEmpty() ? "" : models.remove(0);
        for (Release release : listActive()) {
            if (release.members.contains(cohortId)
                    && release.arms.getOrDefault(cohortId, release.reached.contains(cohortId))
                    && !release.model.equals(knownGood)) {
                candidate = release.model;
            }
        }
        Set<String> revoked = new HashSet<>(cohort.revoked);
        revoked.remove(knownGood);
        return new Slots(candidate, knownGood, models.stream().limit(2).toList(), revoked);
    }

    boolean startRelease(String model, Set<Integer> targets, Set<Integer> canaries, boolean retry, boolean takeOver) {
        boolean wasRolledBack = findLatest(model)
                        .filter(latest -> latest.state == RolloutState.ROLLED_BACK)
                        .isPresent()
                || targets.stream()
                        .anyMatch(cohortId ->
                                cohorts.get(cohortId).revoked.contains(model) || wasWithdrawn(cohortId, model));
        boolean overlaps = listActive().stream().anyMatch(active -> !Collections.disjoint(active.members, targets));
        if (!isUsable(model)
                || (wasRolledBack && !retry)
                || (overlaps && !takeOver)
                || targets.stream()
                        .anyMatch(cohortId -> cohorts.get(cohortId).history.isEmpty())) {
            return false;
        }
        listActive().forEach(active -> active.excludeCohorts(targets));
        Release release = new Release(model, targets);
        release.reachCohorts(canaries);
        return releases.add(release);
    }

    boolean advanceRelease(Release release, Set<Integer> drawn) {
        if (!release.state.isActive()) {
            return false;
        }
        if (release.stageIndex < STAGE_COUNT - 1) {
            release.reachCohorts(++release.stageIndex == STAGE_COUNT - 1 ? release.members : drawn);
            return true;
        }
        release.state = RolloutState.PROMOTED;
        release.watched = true;
        release.promoted.addAll(release.members);
        return changeCohorts(release.members, cohort -> cohort.pushEntry(new Entry(release.model, release)));
    }

    /** Clears the arms if {@code candidateArm} is null. */
    boolean assignArms(Release release, Set<Integer> cohortIds, @Nullable Boolean candidateArm) {
        if (candidateArm == null) {
            release.arms.keySet().removeAll(cohortIds);
        } else {
            selectMonitored(release, cohortIds).forEach(cohortId -> release.arms.put(cohortId, candidateArm));
        }
        release.exposed.addAll(selectCohorts(cohortId -> release.arms.getOrDefault(cohortId, false)));
        return release.state.isActive() || release.watched;
    }

    boolean leaveUndecided(Release release, Set<Integer> cohortIds) {
        Set<Integer> selected = selectMonitored(release, cohortIds);
        boolean promoted = release.watched;
        release.excludeCohorts(selected);
        return !promoted || changeCohorts(selected, Group::returnToFallback);
    }

    /** Empty {@code cohortIds} select the whole rollout. */
    boolean rollBack(Release release, Set<Integer> cohortIds) {
        Set<Integer> promoted = selectCohorts(
                cohortId -> cohorts.get(cohortId).history.stream().anyMatch(entry -> entry.release == release));
        Set<Integer> unleased = findUnleasedCohorts(release);
        Set<Integer> received = findReceivingCohorts(release);
        if (!cohortIds.stream()
                .allMatch(cohortId -> release.targets.contains(cohortId)
                        || received.contains(cohortId)
                        || release.withdrawn.contains(cohortId)
                        || release.rolledBack.contains(cohortId))) {
            return false;
        }
        Set<Integer> requested = cohortIds.isEmpty()
                ? received
                : selectCohorts(cohortId -> cohortIds.contains(cohortId)
                        && (received.contains(cohortId) || !release.rolledBack.contains(cohortId)));
        boolean ended = release.state == RolloutState.ROLLED_BACK;
        if (ended) {
            requested.retainAll(unleased);
        }
        if (requested.isEmpty() && (ended || !cohortIds.isEmpty())) {
            return true;
        }
        Set<Integer> reverted = selectCohorts(cohortId -> requested.contains(cohortId)
                && !((cohorts.get(cohortId).listLastKnownEntries().equals(List.of(new Entry(release.model, release)))
                                || (cohorts.get(cohortId).listLastKnownEntries().isEmpty()
                                        && unleased.contains(cohortId)
                                        && release.members.contains(cohortId)))
                        && countRobots(cohortId) > 0));
        if (reverted.isEmpty() && !requested.isEmpty()) {
            return false;
        }
        Set<Integer> holders = selectCohorts(cohortId -> promoted.contains(cohortId)
                || (release.reached.contains(cohortId) && release.members.contains(cohortId)));
        boolean ends = !ended
                && reverted.equals(requested)
                && (cohortIds.isEmpty() || reverted.containsAll(holders.isEmpty() ? release.members : holders));
        if (ends) {

            release.endWith(RolloutState.ROLLED_BACK);
        } else {
            release.rolledBack.addAll(reverted);
            release.removeCohorts(reverted);
        }
        recordWithdrawal(release, ends ? received : reverted);
        return changeCohorts(ends ? received : reverted, cohort -> {
            if (cohort.history.isEmpty()
                    && (cohort.hasModelFromOtherDecision(release)
                            || cohort.listLastKnownModels().equals(List.of(release.model)))) {
                cohort.cleared.removeIf(entry -> entry.release == release);
                return;
            }
            boolean wasPromoted = cohort.history.stream().anyMatch(entry -> entry.release == release);
            if (cohort.canRevert(release)) {
                cohort.returnToFallback();
                cohort.revoked.add(release.model);
            }
            cohort.history.removeIf(entry -> entry.release == release);
            List<Entry> remaining = new ArrayList<>(cohort.history);
            remaining.removeIf(entry -> entry.model.equals(release.model)
                    && !entry.model.equals(cohort.getKnownGood())
                    && !entry.equals(cohort.history.get(cohort.history.size() - 1))
                    && releases.indexOf(entry.release) < releases.indexOf(release));
            if (remaining.stream().map(Entry::model).distinct().count() > 1) {
                cohort.history = remaining;
            }
            boolean stands = cohort.getKnownGood().equals(release.model)
                    || cohort.history.stream()
                            .anyMatch(entry -> entry.model.equals(release.model)
                                    && (!wasPromoted || releases.indexOf(entry.release) > releases.indexOf(release)));
            if (!stands) {
                cohort.revoked.add(release.model);
            }
        });
    }

    private void recordWithdrawal(Release release, Set<Integer> cohortIds) {
        release.withdrawn.addAll(cohortIds);
        cohortIds.forEach(cohortId -> cohorts.get(cohortId).lastWithdrawn = release);
    }

    /** Returns whether a rollback took {@code model} from the cohort, and no later release has promoted it there. */
    private boolean wasWithdrawn(int cohortId, String model) {
        Group cohort = cohorts.get(cohortId);
        boolean withdrawn = false;
        for (Release release : releases) {
            if (release.model.equals(model)) {
                withdrawn &=
                        !release.promoted.contains(cohortId) && !cohort.history.contains(new Entry(model, release));
                withdrawn |= release.withdrawn.contains(cohortId) || cohort.lastWithdrawn == release;
            }
        }
        return withdrawn;
    }

    private Set<Integer> findReceivingCohorts(Release release) {
        Set<Integer> unleased = findUnleasedCohorts(release);
        return selectCohorts(cohortId -> unleased.contains(cohortId)
                || (release.exposed.contains(cohortId) && !release.rolledBack.contains(cohortId)));
    }

    private Set<Integer> findUnleasedCohorts(Release release) {
        return selectCohorts(
                cohortId -> cohorts.get(cohortId).history.stream().anyMatch(entry -> entry.release == release)
                        || (release.interrupted
                                && cohorts.get(cohortId).history.isEmpty()
                                && !cohorts.get(cohortId).revoked.contains(release.model)
                                && (release.targets.contains(cohortId)
                                        || cohorts.get(cohortId).mayHaveCopied(release))
                                && !cohorts.get(cohortId).hasModelFromOtherDecision(release)));
    }

    boolean recallModel(String model, boolean confirmed) {
        for (int cohortId : selectCohorts(id ->
                countRobots(id) > 0 && cohorts.get(id).listLastKnownModels().contains(model))) {
            List<Entry> others = cohorts.get(cohortId).listLastKnownEntries().stream()
                    .filter(entry -> !entry.model.equals(model))
                    .toList();
            if (!confirmed
                    && (others.isEmpty()
                            || (others.get(0).release != null
                                    && cohorts.get(cohortId)
                                                    .listLastKnownModels()
                                                    .size()
                                            == 2))) {
                return false;
            }
        }
        recalled.add(model);
        releases.stream()
                .filter(release -> release.model.equals(model) && release.state != RolloutState.ROLLED_BACK)
                .forEach(release -> {
                    recordWithdrawal(release, findReceivingCohorts(release));
                    release.endWith(RolloutState.ROLLED_BACK);
                });
        cohorts.forEach(cohort -> cohort.revoked.add(model));
        return forgetModel(model);
    }

    void restoreBackup() {
        restored = true;
        for (Release release : releases) {
            release.interrupted |= release.state.isActive() || release.state == RolloutState.PROMOTED;
            if (release.state.isActive()) {
                release.exposed.forEach(cohortId -> cohorts.get(cohortId).lastWithdrawn = null);
                release.withdrawn.addAll(release.exposed);
            }
            release.arms.clear();
            if (release.state.isActive()) {
                release.endWith(RolloutState.ROLLED_BACK);
            }
        }
        for (Group cohort : cohorts) {
            cohort.cleared.addAll(cohort.history);
            cohort.history.clear();
        }
        releases.forEach(release -> release.watched &= canRevertAfterBaseline(release));
    }

    private boolean canRevertAfterBaseline(Release release) {
        return release.members.stream()
                .anyMatch(cohortId -> cohorts.get(cohortId).canRevertAfterBaseline(release));
    }

    boolean deleteModel(String model) {
        if (listActive().stream().anyMatch(release -> release.model.equals(model))
                || !selectCohorts(cohortId -> countRobots(cohortId) > 0
                                && cohorts.get(cohortId).listLastKnownModels().stream()
                                        .limit(2)
                                        .anyMatch(model::equals))
                        .isEmpty()) {
            return false;
        }
        deleted.add(model);
        return forgetModel(model);
    }

    boolean setBaseline(String model) {
        Set<Integer> accepting =
                selectCohorts(cohortId -> cohorts.get(cohortId).history.isEmpty()
                        && !cohorts.get(cohortId).revoked.contains(model));
        if (findLatest(model)
                .filter(latest -> latest.state != RolloutState.PROMOTED && !latest.interrupted)
                .isPresent()) {
            accepting.removeIf(
                    cohortId -> !cohorts.get(cohortId).listLastKnownModels().contains(model)
                            && findInterrupted(model, cohortId).isEmpty());
        }
        Set<Integer> declared = selectCohorts(cohortId -> accepting.contains(cohortId)
                && !cohorts.get(cohortId).listLastKnownModels().isEmpty()
                && !cohorts.get(cohortId).listLastKnownModels().contains(model));
        return !accepting.isEmpty()
                && isUsable(model)
                && changeCohorts(
                        accepting,
                        cohort -> cohort.resumeHistory(
                                model,
                                findInterrupted(model, cohorts.indexOf(cohort))
                                        .or(() -> findLatest(model))
                                        .filter(release -> release.state != RolloutState.PROMOTED)
                                        .orElse(null),
                                findInterrupted(model, cohorts.indexOf(cohort)).isPresent()))
                && watchLostPromotion(model, declared);
    }

    /** Gives the {@code declared} cohorts whose promotion no known release explains a watched one, and returns true. */
    private boolean watchLostPromotion(String model, Set<Integer> declared) {
        declared.removeIf(cohortId -> {
            Release promoter = cohorts.get(cohortId).history.get(0).release;
            return promoter != null && !promoter.reconstructed;
        });
        if (declared.isEmpty()) {
            return true;
        }
        Release watch = releases.stream()
                .filter(release -> release.reconstructed && release.watched && release.model.equals(model))
                .findFirst()
                .orElseGet(() -> {
                    Release release = new Release(model, declared);
                    release.reachCohorts(declared);
                    release.promoted.addAll(declared);
                    release.state = RolloutState.PROMOTED;
                    release.watched = true;
                    release.interrupted = true;
                    release.reconstructed = true;
                    releases.add(release);
                    return release;
                });
        watch.arms.clear();
        declared.stream().filter(watch.targets::add).forEach(watch.members::add);
        watch.reachCohorts(declared);
        declared.forEach(cohortId -> cohorts.get(cohortId).history.set(0, new Entry(model, watch)));
        return true;
    }

    private Optional<Release> findInterrupted(String model, int cohortId) {
        return releases.stream()
                .filter(release -> release.model.equals(model) && release.members.contains(cohortId))
                .reduce((earlier, later) -> later)
                .filter(release -> release.interrupted);
    }

    /** Adds a robot or moves it. {@code destination} can be a cohort that is not in {@link #cohorts} yet. */
    boolean placeRobot(int robotId, Group destination, boolean confirmed) {
        int cohortId = cohorts.contains(destination) ? cohorts.indexOf(destination) : cohorts.size();
        Integer source = robotId < robotCohorts.size() ? robotCohorts.get(robotId) : null;
        String previousModel = source == null ? "" : getSlots(source).getRunningModel();
        List<Group> previousCohorts = List.copyOf(cohorts);
        boolean inRollout = releases.stream()
                .anyMatch(release -> release.arms.containsKey(cohortId)
                        || (release.state.isActive() && release.members.contains(cohortId)));
        Group filled = countRobots(cohortId) > 0 || inRollout
                ? destination
                : inheritModels(destination, source == null ? null : cohorts.get(source));
        if (cohortId == cohorts.size()) {
            cohorts.add(filled);
        } else {
            cohorts.set(cohortId, filled);
        }
        boolean moves = source != null && (source != cohortId || retiredRobots.contains(robotId));
        if (moves && !confirmed && !getSlots(cohortId).getRunningModel().equals(previousModel)) {
            cohorts.clear();
            cohorts.addAll(previousCohorts);
            return false;
        }
        if (source == null) {
            robotCohorts.add(cohortId);
        } else {
            robotCohorts.set(robotId, cohortId);
        }
        retiredRobots.remove(robotId);
        return changeCohorts(Set.of(), cohort -> {});
    }

    int countRobots(int cohortId) {
        return (int) IntStream.range(0, robotCohorts.size())
                .filter(robotId -> robotCohorts.get(robotId) == cohortId && !retiredRobots.contains(robotId))
                .count();
    }

    Set<Integer> selectCohorts(IntPredicate filter) {
        return IntStream.range(0, cohorts.size()).filter(filter).boxed().collect(Collectors.toCollection(TreeSet::new));
    }

    private Group inheritModels(Group empty, @Nullable Group source) {
        Optional<Group> origin = Optional.ofNullable(source)
                .filter(cohort -> !cohort.listLastKnownEntries().isEmpty());
        Optional<Group> copied = origin.filter(cohort -> cohort.task == empty.task)
                .or(() -> findClassMajority(empty.task, Group::getKnownGood)
                        .or(() -> findClassMajority(empty.task, Group::getLastKnownGood))
                        .filter(largest -> selectCohorts(cohortId -> countRobots(cohortId) > 0
                                        && cohorts.get(cohortId).site == empty.site
                                        && cohorts.get(cohortId).revoked.contains(largest.getLastKnownGood()))
                                .isEmpty()))
                .or(() -> origin)
                .filter(cohort -> !empty.revoked.contains(cohort.getLastKnownGood()))
                .filter(cohort -> cohort.history.stream()
                        .limit(1)
                        .noneMatch(entry -> entry.release != null
                                && entry.release.watched
                                && entry.release.excluded.contains(cohorts.indexOf(empty))));
        Group template = copied.orElse(empty);
        Group filled = new Group(empty.site, empty.task);
        template.history.stream()
                .filter(entry -> !empty.revoked.contains(entry.model)
                        || empty.listModels().contains(entry.model))
                .forEach(filled.history::add);
        template.cleared.stream()
                .filter(entry -> template.revoked.contains(entry.model) || !empty.revoked.contains(entry.model))
                .forEach(filled.cleared::add);
        filled.copiedAfterRestore = copied.isPresent() ? template.history.isEmpty() : empty.copiedAfterRestore;
        filled.neverAssigned = copied.isEmpty() && (empty.neverAssigned || !cohorts.contains(empty));
        filled.copiedAfterRestore |= restored && !cohorts.contains(empty) && copied.isEmpty();
        filled.lastWithdrawn = template.lastWithdrawn;
        template.revoked.stream()
                .filter(model -> !template.history.isEmpty()
                        || template.cleared.stream().anyMatch(entry -> entry.model.equals(model))
                        || !mayHaveLostPromotion(model))
                .forEach(filled.revoked::add);
        Stream.of(empty.revoked, recalled).forEach(filled.revoked::addAll);
        return filled;
    }

    private boolean mayHaveLostPromotion(String model) {
        return findLatest(model)
                .filter(latest -> latest.interrupted && latest.state == RolloutState.ROLLED_BACK)
                .stream()
                .flatMap(latest -> latest.members.stream())
                .anyMatch(cohortId -> countRobots(cohortId) > 0
                        && !cohorts.get(cohortId).revoked.contains(model));
    }

    private Optional<Group> findClassMajority(int task, Function<Group, String> knownGood) {
        Set<Integer> members = selectCohorts(cohortId -> cohorts.get(cohortId).task == task);
        ToIntFunction<Predicate<Group>> robotCounter = filter -> members.stream()
                .filter(cohortId -> filter.test(cohorts.get(cohortId)))
                .mapToInt(this::countRobots)
                .sum();
        return members.stream()
                .filter(cohortId -> !knownGood.apply(cohorts.get(cohortId)).isEmpty()
                        && 2
                                        * robotCounter.applyAsInt(other ->
                                                knownGood.apply(other).equals(knownGood.apply(cohorts.get(cohortId))))
                                > robotCounter.applyAsInt(other -> true))
                .max(Comparator.comparingInt(this::countRobots))
                .map(cohorts::get);
    }

    private boolean forgetModel(String model) {
        cohorts.forEach(cohort -> cohort.cleared.removeIf(entry -> entry.model.equals(model)));
        return changeCohorts(
                selectCohorts(cohortId -> true), cohort -> cohort.history.removeIf(entry -> entry.model.equals(model)));
    }

    /** Applies {@code change} and its effects on other rollouts, and returns true. */
    private boolean changeCohorts(Set<Integer> cohortIds, Consumer<Group> change) {
        List<String> oldArmModels = IntStream.range(0, cohorts.size())
                .mapToObj(cohortId -> cohorts.get(cohortId).listModels().stream()
                        .skip(1)
                        .findFirst()
                        .orElse(""))
                .toList();
        Set<Release> promoters = cohorts.stream()
                .flatMap(cohort -> cohort.history.stream())
                .map(Entry::release)
                .collect(Collectors.toSet());
        cohortIds.stream()
                .map(cohorts::get)
                .forEach(change.andThen(cohort -> cohort.revoked.remove(cohort.getKnownGood())));
        cohorts.forEach(cohort -> cohort.history.removeIf(entry -> cohort.revoked.contains(entry.model)));
        for (Release release : releases) {
            if (release.state.isActive()) {
                release.excludeCohorts(selectCohorts(cohortId -> List.of("", release.model)
                        .contains(cohorts.get(cohortId).getKnownGood())));
            } else if (release.watched) {
                release.arms
                        .keySet()
                        .removeIf(cohortId -> !cohorts.get(cohortId).canRevert(release)
                                || (promoters.contains(release)
                                        && !cohorts.get(cohortId)
                                                .listModels()
                                                .get(1)
                                                .equals(oldArmModels.get(cohortId))));
                release.watched = canRevertAfterBaseline(release);
            }
        }
        return true;
    }

    private Set<Integer> selectMonitored(Release release, Set<Integer> cohortIds) {
        return selectCohorts(cohortId -> cohortIds.contains(cohortId)
                && release.members.contains(cohortId)
                && (release.state.isActive()
                        || (release.watched
                                && cohorts.get(cohortId).canRevert(release)
                                && listActive().stream()
                                        .noneMatch(active -> active.members.contains(cohortId)
                                                && active.arms.getOrDefault(
                                                        cohortId, active.reached.contains(cohortId))))));
    }

    private boolean isUsable(String model) {
        return !recalled.contains(model) && !deleted.contains(model);
    }

    private List<Release> listActive() {
        return releases.stream().filter(release -> release.state.isActive()).toList();
    }

    private Optional<Release> findLatest(String model) {
        return releases.stream().filter(release -> release.model.equals(model)).reduce((earlier, later) -> later);
    }
}
