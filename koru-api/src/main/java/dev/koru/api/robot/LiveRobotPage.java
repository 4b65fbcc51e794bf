package dev.koru.api.robot;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One page of robots.
 *
 * @param robots the robots of this page
 * @param matchCount the matches on all pages
 * @param nextCursor absent on the last page
 */
public record LiveRobotPage(
        List<LiveRobot> robots, int matchCount, @Nullable String nextCursor) {}
