package dev.koru.gateway;

import java.util.List;

/** Finds a robot's id by its name. It takes 8 to 16 bytes per robot, where a {@code HashMap} takes 56. Immutable. */
final class RobotIds {
    static final int ABSENT = -1;

    private final List<String> names;

    /** An open-addressing table of each id plus 1. */
    private final int[] slots;

    /** {@code names} are distinct, and indexed by id. */
    RobotIds(List<String> names) {
        this.names = names;
        slots = new int[4 * Integer.highestOneBit(names.size() + 1)];
        for (int robotId = 0; robotId < names.size(); robotId++) {
            slots[findSlot(names.get(robotId))] = robotId + 1;
        }
    }

    int findId(String name) {
        return slots[findSlot(name)] - 1;
    }

    private int findSlot(String name) {
        // Names that differ in a final digit have consecutive hash codes, which the multiplication spreads.
        int slot = (name.hashCode() * 0x9E3779B9) >>> Integer.numberOfLeadingZeros(slots.length - 1);
        while (slots[slot] != 0 && !names.get(slots[slot] - 1).equals(name)) {
            slot = (slot + 1) & (slots.length - 1);
        }
        return slot;
    }
}
