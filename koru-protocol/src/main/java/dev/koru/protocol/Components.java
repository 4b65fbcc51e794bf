package dev.koru.protocol;

import dev.koru.protocol.wire.ComponentState;
import dev.koru.protocol.wire.DesiredState;
import dev.koru.protocol.wire.DirectiveOrBuilder;
import dev.koru.protocol.wire.RobotStatus;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * A component is one independently released model of a robot. A digest belongs to exactly one. Messages and stored data use
 * wire names, in which the component "main" is the empty string. Users see display names.
 */
public final class Components {
    /** The wire name of the component that every robot has. */
    public static final String MAIN = "";

    public static final String MAIN_DISPLAY_NAME = "main";

    /** The largest number of components in a cluster, including {@link #MAIN}. */
    public static final int MAX_COUNT = 8;

    /** Completes the sentence "A name must have". */
    public static final String NAME_RULE = "1 to 32 lowercase letters, digits, '-' or '_', and begin with a letter";

    private static final Pattern NAME = Pattern.compile("[a-z][a-z0-9_-]{0,31}");

    private Components() {}

    public static boolean isValidName(String displayName) {
        return NAME.matcher(displayName).matches();
    }

    public static String toWireName(String displayName) {
        return displayName.equals(MAIN_DISPLAY_NAME) ? MAIN : displayName;
    }

    public static String toDisplayName(String wireName) {
        return wireName.equals(MAIN) ? MAIN_DISPLAY_NAME : wireName;
    }

    /** Returns the default instance if {@code directive} does not list {@code component}. */
    public static DesiredState getDesiredState(DirectiveOrBuilder directive, String component) {
        if (component.equals(MAIN)) {
            return directive.getDesired();
        }
        for (ComponentState state : directive.getComponentsList()) {
            if (state.getComponent().equals(component)) {
                return state.getDesired();
            }
        }
        return DesiredState.getDefaultInstance();
    }

    /** Returns empty if the agent has no state of {@code component}, as when it predates components. */
    public static Optional<RobotStatus> findStatus(RobotStatus status, String component) {
        return component.equals(MAIN)
                ? Optional.of(status)
                : Optional.ofNullable(status.getComponentStatusesMap().get(component));
    }
}
