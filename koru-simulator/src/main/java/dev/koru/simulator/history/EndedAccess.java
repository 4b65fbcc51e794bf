package dev.koru.simulator.history;

/** No nonce that a robot sends after the confirmation of its revocation earns it a grant or a lease renewal. */
record EndedAccess(History history, Bounds bounds) implements Invariant {
    @Override
    public void checkRobot(RobotTimeline robot, Violations violations) {
        Long revokedMillis = history.revocationMillis().get(robot.getName());
        if (revokedMillis == null) {
            return;
        }
        robot.getEvents().stream()
                .mapToLong(event -> Math.max(
                        event.getContactLostSinceMillis(), event.getGrant().getNonceSentMillis()))
                .filter(nonceMillis -> nonceMillis > revokedMillis + bounds.clockToleranceMillis())
                .findFirst()
                .ifPresent(nonceMillis -> violations.add(
                        Rule.REVOKED_ROBOT_SERVED,
                        "%s was revoked at %d ms, and its nonce of %d ms was confirmed"
                                .formatted(robot.getName(), revokedMillis, nonceMillis)));
    }
}
