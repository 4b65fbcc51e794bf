package dev.koru.agent.fencing;

import dev.koru.protocol.Components;
import dev.koru.protocol.Requirements;
import dev.koru.protocol.wire.ModelManifest;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Keeps a robot's components from running a combination that a requirement forbids. A component may always leave a model. It may
 * enter one only if that suits every model that the others are to run, or may still be running. So when a required model is
 * reverted, its component runs none until the dependents have left theirs. Confined to the agent's event loop.
 */
public final class RequirementArbiter {
    /** One component. A model has only its digest, version and requirements. */
    interface Member {
        /** Returns false if none of its models requires anything. */
        boolean hasRequirements();

        /** Returns the known-good model, followed by the fallbacks that can replace it. */
        List<ModelManifest> listPreferences();

        /** Returns the models that the control process may be running, or may enter without a further assignment. */
        List<ModelManifest> listPossibleModels();

        void reconcile();
    }

    private final SortedMap<String, Member> members = new TreeMap<>();
    private List<List<ModelManifest>> propagatedModels = List.of();
    private boolean propagating;

    /** The components that are in a call of {@link #reconcileDependents}. */
    private final Set<String> waitingComponents = new HashSet<>();

    void addMember(String component, Member member) {
        members.put(component, member);
    }

    boolean hasRequirements() {
        for (Member member : members.values()) {
            if (member.hasRequirements()) {
                return true;
            }
        }
        return false;
    }

    /** Returns the model that {@code component} must keep as its known-good one, or empty if it must stop. */
    Optional<ModelManifest> selectModel(String component) {
        return Optional.ofNullable(selectModels().get(component));
    }

    /** Returns why {@code component} may not run {@code model} now. */
    Optional<String> findConflict(String component, ModelManifest model) {
        Map<String, ModelManifest> selection = selectModels();
        Optional<String> unmet = Requirements.findUnmet(model, selection);
        if (unmet.isPresent()) {
            return unmet.map(required -> describeRequirement(component, model, required));
        }
        for (Map.Entry<String, Member> other : members.entrySet()) {
            if (other.getKey().equals(component)) {
                continue;
            }
            List<ModelManifest> otherModels = new ArrayList<>(other.getValue().listPossibleModels());
            Optional.ofNullable(selection.get(other.getKey())).ifPresent(otherModels::add);
            for (ModelManifest otherModel : otherModels) {
                if (!Requirements.accepts(model, other.getKey(), otherModel)) {
                    return Optional.of(describeRequirement(component, model, other.getKey()));
                }
                if (!Requirements.accepts(otherModel, component, model)) {
                    return Optional.of(describeRequirement(other.getKey(), otherModel, component));
                }
            }
        }
        return Optional.empty();
    }

    /**
     * Reconciles the members that may run a model which forbids {@code model} for {@code component}. One that has it only as
     * its fallback replaces that at once, so {@code component} need not stop.
     */
    void reconcileDependents(String component, ModelManifest model) {
        if (!waitingComponents.add(component)) {
            return;
        }
        boolean wasPropagating = propagating;
        propagating = true;
        members.forEach((other, member) -> {
            if (!waitingComponents.contains(other)
                    && member.listPossibleModels().stream()
                            .anyMatch(dependent -> !Requirements.accepts(dependent, component, model))) {
                member.reconcile();
            }
        });
        propagating = wasPropagating;
        waitingComponents.remove(component);
    }

    /** Reconciles all members until their models no longer change. Call it after each change of a member. */
    void propagateChanges() {
        if (propagating || (propagatedModels.isEmpty() && !hasRequirements())) {
            return;
        }
        propagating = true;
        for (List<List<ModelManifest>> models = listModels(); !models.equals(propagatedModels); models = listModels()) {
            propagatedModels = models;
            members.values().forEach(Member::reconcile);
        }
        propagating = false;
    }

    private List<List<ModelManifest>> listModels() {
        List<List<ModelManifest>> models = new ArrayList<>();
        if (hasRequirements()) {
            members.values()
                    .forEach(member -> models.addAll(List.of(member.listPreferences(), member.listPossibleModels())));
        }
        return models;
    }

    private Map<String, ModelManifest> selectModels() {
        Map<String, List<ModelManifest>> preferences = new TreeMap<>();
        members.forEach((component, member) -> preferences.put(component, member.listPreferences()));
        return Requirements.selectModels(preferences);
    }

    private static String describeRequirement(String dependent, ModelManifest model, String required) {
        return "a model of %s requires %s>=%d"
                .formatted(
                        Components.toDisplayName(dependent),
                        Components.toDisplayName(required),
                        model.getRequiredVersionsOrDefault(required, 0));
    }
}
