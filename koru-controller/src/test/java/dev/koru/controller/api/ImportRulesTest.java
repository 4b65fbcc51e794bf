package dev.koru.controller.api;

import static dev.koru.controller.testing.ApiAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.api.ErrorCode;
import dev.koru.api.csv.InventoryCsv;
import dev.koru.api.fleet.FleetSummary;
import dev.koru.api.fleet.ImportOptions;
import dev.koru.api.fleet.ImportPreview;
import dev.koru.api.fleet.InventoryImport;
import dev.koru.api.fleet.InventoryRow;
import dev.koru.api.fleet.Selector;
import dev.koru.api.rollout.AdvanceRequest;
import dev.koru.api.rollout.RolloutSpec;
import dev.koru.api.rollout.RolloutStatus;
import dev.koru.controller.testing.ControllerCluster;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Imports and baselines are no decisions, so they must not change a robot's model unnoticed. */
class ImportRulesTest {
    private final ControllerCluster cluster = ControllerCluster.createWithFleet();

    @ParameterizedTest
    @CsvSource({"site-0, Pick, task 'Pick' differs", "SITE-0, pick, site 'SITE-0' differs"})
    void refusesAnotherSpellingOfASavedName(String site, String task, String expectedMessage) {
        assertFails(
                ErrorCode.INVALID,
                expectedMessage,
                () -> importRows(false, true, new InventoryRow("robot-0", site, "rev-0", task)));
    }

    @Test
    void refusesAnotherSpellingOfASavedLabelUnlessItReplacesIt() {
        importRows(false, true, new InventoryRow("a", "leeds", "rev-0", "pick", List.of("cold=yes")));

        assertFails(
                ErrorCode.INVALID,
                "label 'cold=yes' differs from 'cold=Yes'",
                () -> importRows(false, true, new InventoryRow("b", "york", "rev-0", "pick", List.of("cold=Yes"))));
        importRows(false, true, new InventoryRow("a", "leeds", "rev-0", "pick", List.of("cold=Yes")));
    }

    @Test
    void newHardwareRevisionKeepsItsInstalledModel() {
        assertThat(previewRow("new", "site-0", "rev-9").newCohorts())
                .containsExactly(new ImportPreview.NewCohorts(null, 1, 1, "site-0/rev-9/pick"));
    }

    @Test
    void newSiteGetsModelOfMostRobotsEvenIfItWasPromotedSiteBySite() {
        cluster.registerModel("experiment", false);
        promoteAtSites("experiment", 0, 1);
        IntStream.range(2, 10).forEach(site -> promoteAtSites("v2", site));
        assertThat(previewRow("new", "site-10", "rev-0").newCohorts())
                .extracting(ImportPreview.NewCohorts::model)
                .containsExactly("v2");
    }

    @Test
    void robotsOfRenamedSiteKeepTheirModel() {
        promoteAtSites("v2", 0);
        ImportPreview preview = previewRow("robot-0", "renamed", "rev-0");
        assertThat(preview.newCohorts())
                .extracting(ImportPreview.NewCohorts::model)
                .containsExactly("v2");
        assertThat(preview.needsConfirmation()).isFalse();
    }

    @Test
    void moveThatChangesModelNeedsConfirmationAndLeavesFinishedRolloutUnchanged() {
        RolloutStatus promoted = promoteAtSites("v2", 0);
        InventoryRow moved = new InventoryRow("robot-0", "site-1", "rev-0", "pick");
        assertFails(ErrorCode.CONFLICT, "switch 1 robots from v2 to v1", () -> importRows(false, false, moved));
        assertThat(cluster.awaitView().fleet().getRobotCohortIds(0)).isZero();

        importRows(false, true, moved);
        assertThat(cluster.awaitView().fleet().getRobotCohortIds(0)).isNotZero();
        assertThat(cluster.call(api -> api.rollouts().getStatus(promoted.name()))
                        .canaryRobotCount())
                .isEqualTo(40);
    }

    @Test
    void truncatedReplacementNeedsConfirmation() {
        InventoryRow first = new InventoryRow("robot-0", "site-0", "rev-0", "pick");
        assertFails(ErrorCode.CONFLICT, "retire 399 of 400 robots", () -> importRows(true, false, first));
        assertThat(importRows(true, true, first).robotCount()).isOne();
    }

    @Test
    void labelsAreAddedByPartOfACohortAndReplacedByAllOfIt() {
        importRows(false, false, createLabelledRows(10, "region=eu", "shift=day"));
        importRows(false, false, createLabelledRows(1, "shift=night"));
        assertThat(listLabels()).containsExactly("region=eu", "shift=day", "shift=night");
        importRows(false, false, createLabelledRows(10, "shift=late"));
        assertThat(listLabels()).containsExactly("region=eu", "shift=late");
    }

    @ParameterizedTest
    @CsvSource({"10, renamed, pick, true", "1, site-0, sort, true", "1, other-site, pick, false"})
    void newCohortKeepsTheLabelsOfItsRobotsUnlessTheyLeaveTheirSite(
            int robotCount, String site, String task, boolean expectedLabel) {
        importRows(false, false, createLabelledRows(10, "cold_store=yes"));

        importRows(
                false,
                true,
                IntStream.range(0, robotCount)
                        .mapToObj(index -> new InventoryRow("robot-" + index, site, "rev-0", task))
                        .toArray(InventoryRow[]::new));

        assertThat(cluster.call(api -> api.fleet().listCohorts()).get(40).labels())
                .isEqualTo(expectedLabel ? List.of("cold_store=yes") : List.of());
    }

    @Test
    void invalidColumnIsRefusedOnlyIfItIsASavedLabel() throws IOException {
        String csv =
                "robot_id,site,hardware_revision,task,cold_store\nnew-0,oslo,rev-0,pick,yes\nnew-1,oslo,rev-0,pick,\"a\nb\"\n";
        InventoryImport request = InventoryCsv.readImport(
                new ByteArrayInputStream(csv.getBytes(StandardCharsets.UTF_8)), 2, new ImportOptions(false, true));
        ImportPreview preview = cluster.call(api -> api.fleet().previewImport(request));
        assertThat(preview).isNotNull();
        importRows(false, false, createLabelledRows(10, "cold_store=yes"));

        assertFails(
                ErrorCode.INVALID,
                "column 'cold_store' is a label",
                () -> cluster.mutate((api, context) -> api.fleet().importInventory(context, request)));
    }

    private List<String> listLabels() {
        return cluster.call(api -> api.fleet().listCohorts()).get(0).labels();
    }

    private static InventoryRow[] createLabelledRows(int rowCount, String... labels) {
        return IntStream.range(0, rowCount)
                .mapToObj(index -> new InventoryRow("robot-" + index, "site-0", "rev-0", "pick", List.of(labels)))
                .toArray(InventoryRow[]::new);
    }

    private RolloutStatus promoteAtSites(String model, int... sites) {
        String name = model + "-" + sites[0];
        Selector selector = new Selector(
                Arrays.stream(sites).mapToObj(site -> "site-" + site).toList(), List.of(), List.of());
        RolloutStatus status = cluster.startRollout(new RolloutSpec(
                name,
                model,
                selector,
                List.of(ControllerCluster.FIRST_STAGE, ControllerCluster.LAST_STAGE),
                List.of(),
                1L,
                false,
                true,
                List.of()));
        while (status.state().isActive()) {
            AdvanceRequest request = new AdvanceRequest(status.revision(), true, "test");
            status = cluster.mutate((api, context) -> api.rollouts().advanceRollout(context, name, request));
        }
        return status;
    }

    private ImportPreview previewRow(String robotId, String site, String hardwareRevision) {
        return cluster.call(api -> api.fleet()
                .previewImport(new InventoryImport(
                        List.of(new InventoryRow(robotId, site, hardwareRevision, "pick")), false)));
    }

    private FleetSummary importRows(boolean replace, boolean confirm, InventoryRow... rows) {
        return cluster.mutate((api, context) ->
                api.fleet().importInventory(context, new InventoryImport(List.of(rows), replace, confirm)));
    }
}
