package dev.koru.ingest.state;

import dev.koru.protocol.wire.CohortDownloads;
import dev.koru.protocol.wire.RobotStatus;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Sums, by cohort, how far robots are with the download of one model. */
final class DownloadCounter {
    private final long modelId;
    private final GatewayWatermarks gateways;
    private final Map<Integer, CohortDownloads.Builder> countsByCohort = new TreeMap<>();

    DownloadCounter(long modelId, GatewayWatermarks gateways) {
        this.modelId = modelId;
        this.gateways = gateways;
    }

    void addRobot(RobotState robot, String component) {
        RobotStatus status = robot.getStatus(component);
        if (status == null || robot.cohortId == RobotState.NO_COHORT) {
            return;
        }
        CohortDownloads.Builder counts = countsByCohort.computeIfAbsent(
                robot.cohortId, id -> CohortDownloads.newBuilder().setCohortId(id));
        if (status.getRunningModelId() == modelId
                || status.getKnownGoodModelId() == modelId
                || status.getStagedModelId() == modelId) {
            counts.setReadyCount(counts.getReadyCount() + 1).setPercentSum(counts.getPercentSum() + 100);
        } else if (status.getDownload().getModelId() == modelId) {
            counts.setPercentSum(counts.getPercentSum()
                    + Math.min(99, Integer.toUnsignedLong(status.getDownload().getPercent())));
            if (robot.isConnected(gateways)) {
                addDownload(status, counts);
            }
        }
    }

    List<CohortDownloads> listCohorts() {
        return countsByCohort.values().stream()
                .map(CohortDownloads.Builder::build)
                .toList();
    }

    private static void addDownload(RobotStatus status, CohortDownloads.Builder counts) {
        if (status.getCondition() == RobotStatus.Condition.CONDITION_DOWNLOAD_STALLED
                || status.getCondition() == RobotStatus.Condition.CONDITION_MODEL_REJECTED) {
            counts.setFailingCount(counts.getFailingCount() + 1);
        } else {
            counts.setDownloadingCount(counts.getDownloadingCount() + 1)
                    .setRemainingSeconds(Math.max(
                            counts.getRemainingSeconds(), status.getDownload().getRemainingSeconds()));
        }
    }
}
