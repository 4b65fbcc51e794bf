package dev.koru.cli.common;

import dev.koru.api.robot.HoldList;

/** Describes holds for a terminal. */
public final class HoldText {
    private static final int MAX_NAMED_ROBOT_COUNT = 3;

    private HoldText() {}

    public static String formatTotal(HoldList holds) {
        return TextFormats.formatCount(holds.robotCount(), "robot") + " at "
                + TextFormats.formatCount(holds.siteCount(), "site");
    }

    public static String formatRobots(HoldList.Group group) {
        int namedCount = Math.min(MAX_NAMED_ROBOT_COUNT, group.robotIds().size());
        return String.join(", ", group.robotIds().subList(0, namedCount))
                + (group.robotCount() > namedCount ? " and " + (group.robotCount() - namedCount) + " more" : "");
    }
}
