package dev.koru.gateway;

import dev.koru.protocol.wire.DesiredState;
import dev.koru.protocol.wire.RevocationExemption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** A cohort's state has the revocations of all its robots' former cohorts. A robot must get only those of its own. */
final class RevocationExemptions {
    private RevocationExemptions() {}

    static DesiredState applyToRobot(DesiredState desired, int robotId) {
        if (desired.getRevocationExemptionsCount() == 0) {
            return desired;
        }
        List<Long> modelIds = new ArrayList<>(desired.getFormerRevokedModelIdsList());
        for (RevocationExemption exemption : desired.getRevocationExemptionsList()) {
            if (Collections.binarySearch(exemption.getRobotIdsList(), robotId) >= 0) {
                modelIds.remove(Long.valueOf(exemption.getModelId()));
            }
        }
        return desired.toBuilder()
                .clearRevocationExemptions()
                .clearFormerRevokedModelIds()
                .addAllFormerRevokedModelIds(modelIds)
                .build();
    }
}
