package dev.koru.cluster;

import dev.koru.protocol.Components;
import dev.koru.protocol.wire.Assignments;
import dev.koru.protocol.wire.DesiredState;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The {@link Assignments} of a view are those of "main", and contain those of the other components. */
public final class ComponentAssignments {
    private ComponentAssignments() {}

    /** Returns the assignments of each component by its wire name, so "main" is the first. None contains others. */
    public static SortedMap<String, Assignments> splitAssignments(Assignments assignments) {
        SortedMap<String, Assignments> byComponent = new TreeMap<>(assignments.getComponentAssignmentsMap());
        byComponent.put(
                Components.MAIN,
                byComponent.isEmpty()
                        ? assignments
                        : assignments.toBuilder().clearComponentAssignments().build());
        return byComponent;
    }

    /** The inverse of {@link #splitAssignments}. */
    public static Assignments joinAssignments(SortedMap<String, Assignments> byComponent) {
        Assignments.Builder joined =
                byComponent.getOrDefault(Components.MAIN, Assignments.getDefaultInstance()).toBuilder();
        byComponent.forEach((component, assignments) -> {
            if (!component.equals(Components.MAIN)) {
                joined.putComponentAssignments(component, assignments);
            }
        });
        return joined.build();
    }

    /** Returns the distinct desired states of all components. */
    public static Stream<DesiredState> streamStates(Assignments assignments) {
        return splitAssignments(assignments).values().stream().flatMap(own -> own.getStatesList().stream());
    }
}
