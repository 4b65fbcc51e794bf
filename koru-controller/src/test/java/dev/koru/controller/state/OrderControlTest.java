package dev.koru.controller.state;

import static dev.koru.controller.testing.ApiAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.api.ApiException;
import dev.koru.api.ErrorCode;
import dev.koru.consensus.LogPosition;
import dev.koru.controller.proto.CohortLabels;
import dev.koru.controller.proto.Command;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.DecisionRecord;
import dev.koru.controller.proto.Origin;
import dev.koru.controller.proto.RollBack;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.controller.proto.StoredSelector;
import dev.koru.controller.proto.TokenRecord;
import dev.koru.controller.replica.DecisionStateMachine;
import dev.koru.protocol.StableIds;
import dev.koru.protocol.wire.RevertOrder;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An order is created in the issuer's state, and saved in the leader's. Robots keep it without its command. */
class OrderControlTest {
    private static final RollBack.Builder PICKERS = RollBack.newBuilder()
            .setRollout("second")
            .setSelector(StoredSelector.newBuilder().addTasks("pick"));

    private final StateFixture fixture = new StateFixture();

    @BeforeEach
    void promoteSecondModel() {
        fixture.promoteModel("second", "v2");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void selectorCoversCohortsThatTheIssuerLacked(boolean hasCommand) {
        Command command = createRollback("admin", PICKERS);
        RevertOrder order = createOrder(command, hasCommand);
        fixture.addSite("c", "pick");

        saveOrder(order);

        assertThat(fixture.formatDesiredModels()).isEqualTo("v1 v2 v2 v2 v1 v2 v1 v1 v1");
        assertThat(AuditLog.containsRequest(fixture.getState(), command)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void cohortOfTheOrderIsRolledBackAlthoughItHasLostItsLabel(boolean hasCommand) {
        ControllerState unlabeled = fixture.getState();
        ControllerState.Builder labeled = unlabeled.toBuilder();
        labeled.getInventoryBuilder()
                .putCohortLabels(
                        0, CohortLabels.newBuilder().addLabels("zone=cold").build());
        fixture.setState(labeled.build());
        RollBack.Builder request = RollBack.newBuilder()
                .setRollout("second")
                .setSelector(StoredSelector.newBuilder().addLabels("zone=cold"));
        RevertOrder order = createOrder(createRollback("admin", request), hasCommand);
        fixture.setState(unlabeled);

        saveOrder(order);

        assertThat(fixture.formatDesiredModels()).isEqualTo("v1 v2 v2 v2 v2 v2 v1 v1");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void savedOrderStaysWithinTheSelectorOfItsToken(boolean wholeRollout) {
        createToken(TokenRecord.newBuilder()
                .setSelector(StoredSelector.newBuilder().addSites("a").addSites("b")));
        RevertOrder order = createOrder(
                createRollback("alice", wholeRollout ? RollBack.newBuilder().setRollout("second") : PICKERS), true);
        fixture.addSite("c", "pick");

        saveOrder(order);

        assertThat(fixture.formatSlots(0)).isEqualTo("- v1 []");
        assertThat(fixture.formatSlots(8)).isEqualTo("- v2 [v1]");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void selectorStillMatchesACopyThatWasRolledBack(boolean wholeRollout) {
        fixture.addSite("c", "pick");
        RollBack.Builder site = RollBack.newBuilder()
                .setRollout("second")
                .setSelector(StoredSelector.newBuilder().addSites("c"));
        fixture.applyCommand(
                command -> command.setRollBack(wholeRollout ? site.clone().clearSelector() : site));
        ControllerState saved = fixture.getState();

        fixture.applyCommand(command -> command.setRollBack(site));

        assertThat(fixture.getState()).isEqualTo(saved);
    }

    @Test
    void robotsCopyOfARecallDoesNotConfirmIt() {
        RevertOrder order = createOrder(createRecall("admin", "v2").build(), false);
        fixture.recallModel("v1");

        assertFails(ErrorCode.CONFLICT, "would stop 6 robots", () -> saveOrder(order));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rejectedRecallStaysInForceWhereItNeedsNoConfirmation(boolean hasCommand) {
        Command recall = createRecall("admin", "v2")
                .setOrigin(Origin.newBuilder().setActor("admin").setIdempotencyKey("key"))
                .setOperation(Commands.createOperation("model.recall", "v2", ""))
                .build();
        RevertOrder order = createOrder(recall, hasCommand);
        fixture.recallModel("v1");
        fixture.startRollout("third", "v3", false, List.of(List.of(0, 1)));
        fixture.advanceRollout("third");
        fixture.registerModel("v4", false);
        fixture.startRollout("fourth", "v4", false, List.of(List.of(0, 1)));
        fixture.advanceRollout("fourth");
        fixture.startRollout("again", "v2", false, List.of(List.of(0)));
        fixture.advanceRollout("again");

        assertThat(applyEntry(order)).isPresent();

        assertThat(fixture.formatDesiredModels()).isEqualTo("v4 v4 v2 v2 v2 v2 - -");
        assertThat(fixture.formatSlots(0)).isEqualTo(fixture.formatSlots(1)).isEqualTo("- v4 [v3]");
        assertThat(Models.getModel(fixture.getState(), "v2").getRecalled()).isFalse();
        assertThat(fixture.getLastDecision().getKind()).isEqualTo(DecisionRecord.Kind.PAGE);
        assertThat(fixture.getLastDecision().getCohortIdsList()).containsExactly(2, 3, 4, 5);
        assertThat(fixture.getLastDecision().getReason()).contains("would stop 4 robots");
        assertThat(AuditLog.containsRequest(fixture.getState(), recall)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void orderOfARevokedTokenOnlyPages(boolean isRecall) {
        createToken(TokenRecord.newBuilder());
        RevertOrder order = createOrder(
                isRecall
                        ? createRecall("alice", "v2").build()
                        : createRollback("alice", RollBack.newBuilder().setRollout("second")),
                false);
        fixture.applyCommand(command -> command.setRevokeToken("alice"));

        assertThat(applyEntry(order)).isPresent();

        assertThat(fixture.formatDesiredModels()).isEqualTo("v2 v2 v2 v2 v2 v2 v1 v1");
        assertThat(fixture.getLastDecision().getKind()).isEqualTo(DecisionRecord.Kind.PAGE);
        assertThat(fixture.getLastDecision().getReason()).contains("'alice' was revoked");
    }

    @Test
    void returnedRecallIsSavedAlthoughItsTokenIsRevokedAndItsFallbackIsLost() {
        createToken(TokenRecord.newBuilder());
        fixture.recallModel("v1");
        ControllerState backup = fixture.getState();
        fixture.promoteModel("third", "v3");
        fixture.registerModel("v4", false);
        fixture.promoteModel("fourth", "v4");
        RevertOrder order = createOrder(createRecall("alice", "v2").build(), false);
        fixture.setState(Generations.createRecoveredState(backup, Instant.EPOCH));
        fixture.applyCommand(command -> command.setRevokeToken("alice"));

        saveOrder(order);

        assertThat(Models.getModel(fixture.getState(), "v2").getRecalled()).isTrue();
    }

    @Test
    void revokedTokenOfTheCurrentGenerationIsRejectedAfterARestore() {
        createToken(TokenRecord.newBuilder());
        fixture.setState(Generations.createRecoveredState(fixture.getState(), Instant.EPOCH));
        RevertOrder order = createOrder(createRecall("alice", "v3").build(), false);
        fixture.applyCommand(command -> command.setRevokeToken("alice"));

        assertFails(ErrorCode.UNAUTHENTICATED, "was revoked", () -> saveOrder(order));
    }

    @Test
    void orderLeavesOutCohortsWhoseFallbackAnUnsavedRecallTakes() {
        fixture.startRollout("third", "v3", false, List.of(List.of(0, 6)));
        fixture.advanceRollout("third");
        ControllerState published = fixture.getState();
        fixture.recallModel("v1");
        RollBack.Builder request = RollBack.newBuilder().setRollout("third");

        RevertOrder order = OrderBuilder.tryCreateOrder(published, fixture.getState(), createRollback("admin", request))
                .orElseThrow()
                .clearCommand()
                .build();
        saveOrder(order);

        assertThat(StableIds.findCohortIds(published.getInventory().getTable(), order.getStableCohortIdsList()))
                .containsExactly(0);
        assertThat(RollbackScope.findOmittedCohorts(fixture.getState(), request.build()).stream())
                .containsExactly(6);
        assertThat(fixture.getState().getDecisionsList())
                .anyMatch(decision -> decision.getKind() == DecisionRecord.Kind.PAGE
                        && decision.getCohortIdsList().equals(List.of(6)));
    }

    @Test
    void noOrderTakesTheLastModelThatRobotsStore() {
        fixture.promoteModel("third", "v3");
        fixture.registerModel("v4", false);
        fixture.promoteModel("fourth", "v4");
        ControllerState published = fixture.getState();
        fixture.rollBack("fourth");
        assertThat(OrderBuilder.tryCreateOrder(
                        published,
                        fixture.getState(),
                        createRollback("admin", RollBack.newBuilder().setRollout("third"))))
                .isPresent();
        fixture.rollBack("third");

        assertThat(List.of(
                        createRollback("admin", PICKERS),
                        createRecall("admin", "v2").build()))
                .allMatch(command -> OrderBuilder.tryCreateOrder(published, fixture.getState(), command)
                        .isEmpty());
        assertThat(OrderBuilder.tryCreateOrder(
                        published,
                        fixture.getState(),
                        createRecall("admin", "v2").setConfirmed(true).build()))
                .isPresent();
    }

    @Test
    void selectionOmitsCohortsWithoutAFallbackAndThoseOfAnotherDecision() {
        fixture.startRollout("pilot", "v3", false, List.of(List.of(1)));
        fixture.advanceRollout("pilot");
        fixture.startRollout("third", "v3", false, List.of(List.of(0, 6, 7)));
        fixture.advanceRollout("third");
        fixture.recallModel("v1");
        RollBack request = RollBack.newBuilder()
                .setRollout("third")
                .setSelector(StoredSelector.newBuilder().addAllTasks(List.of("pick", "tote", "sort")))
                .build();

        fixture.applyCommand(command -> command.setRollBack(request));

        assertThat(RollbackScope.findOmittedCohorts(fixture.getState(), request).stream())
                .containsExactly(1, 6);
    }

    @Test
    void robotsCopyDatesTheDecision() {
        Command.Builder command = createRollback("admin", PICKERS).toBuilder();
        command.getOriginBuilder().setOrderEpochMillis(1234);

        saveOrder(createOrder(command.build(), false));

        assertThat(fixture.getLastDecision().getOrigin().getOrderEpochMillis()).isEqualTo(1234);
    }

    @Test
    void describesTheCohortsWhoseStoredFallbacksAreUsedUp() {
        fixture.registerModel("v4", false);
        for (String model : List.of("v3", "v4")) {
            fixture.startRollout(model, model, false, List.of(List.of(0)));
            fixture.advanceRollout(model);
        }
        ControllerState published = fixture.getState();
        fixture.rollBack("v4");
        fixture.rollBack("v3");
        Command command = createRollback("admin", PICKERS);

        RevertOrder.Builder order = OrderBuilder.tryCreateOrder(published, fixture.getState(), command)
                .orElseThrow();

        assertThat(OrderBuilder.describeOmissions(fixture.getState(), command, order))
                .singleElement()
                .asString()
                .startsWith("1 robots in 1 cohorts, such as a/r1/pick, keep the model until the rollback is saved");
    }

    private void createToken(TokenRecord.Builder token) {
        fixture.applyCommand(command -> command.setCreateToken(
                token.setName("alice").setRole("OPERATOR").setSecretSha256("secret")));
    }

    /** The issuer is a deposed leader, whose last entry the majority has replaced. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void orderForAnUncommittedRolloutDoesNotAnswerItsRequest(boolean hasCommand) {
        ControllerState committed = fixture.getState();
        fixture.startRollout("third", "v3", false);
        ControllerState majority = fixture.getState();
        ControllerState.Builder deposed = majority.toBuilder();
        deposed.getRolloutsBuilder(committed.getRolloutsCount()).setId(999);
        fixture.setState(deposed.build());
        Command request = createRollback("admin", RollBack.newBuilder().setRollout("third"));
        RevertOrder order = createOrder(request, hasCommand);
        fixture.setState(majority);

        saveOrder(order);
        saveRequest(request);

        assertThat(fixture.getRollout("third").getState()).isEqualTo(RolloutRecord.State.ROLLED_BACK);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void orderForAnUncommittedModelDoesNotAnswerItsRequest(boolean hasCommand) {
        fixture.registerModel("picker", false);
        ControllerState majority = fixture.getState();
        ControllerState.Builder deposed = majority.toBuilder();
        deposed.getModelsBuilder(majority.getModelsCount() - 1)
                .getManifestBuilder()
                .setDigest("uncommitted");
        fixture.setState(deposed.build());
        Command request = Commands.createCommand(
                        Origin.newBuilder().setActor("admin").setIdempotencyKey("key"))
                .setOperation(Commands.createOperation("model.recall", "picker", ""))
                .setRecallModel("picker")
                .build();
        RevertOrder order = createOrder(request, hasCommand);
        fixture.setState(majority);

        saveOrder(order);
        saveRequest(request);

        assertThat(Models.getModel(fixture.getState(), "picker").getRecalled()).isTrue();
    }

    private void saveRequest(Command request) {
        fixture.setState(Commands.applyCommand(fixture.getState(), request));
    }

    private static Command createRollback(String actor, RollBack.Builder request) {
        String reason = "collisions ".repeat(20);
        return Commands.createCommand(Origin.newBuilder().setActor(actor).setIdempotencyKey("key"))
                .setOperation(Commands.createOperation(
                        "rollout.rollback", RollbackScope.formatTarget(request.build()), reason))
                .setReason(reason)
                .setRollBack(request)
                .build();
    }

    private static Command.Builder createRecall(String actor, String model) {
        return Commands.createCommand(actor).setRecallModel(model);
    }

    private RevertOrder createOrder(Command command, boolean hasCommand) {
        RevertOrder.Builder order = OrderBuilder.createOrder(fixture.getState(), command);
        return (hasCommand ? order : order.clearCommand()).build();
    }

    /** Applies {@code order} as the log does, and returns its rejection. */
    private Optional<ApiException> applyEntry(RevertOrder order) {
        DecisionStateMachine machine = new DecisionStateMachine(new DecisionStateMachine.Listener() {});
        try {
            ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
            StateCodec.writeState(fixture.getState(), snapshot);
            machine.readSnapshot(new LogPosition(1, 1, 1), new ByteArrayInputStream(snapshot.toByteArray()))
                    .run();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        Optional<ApiException> rejection = machine.apply(
                new LogPosition(1, 1, 2),
                OrderControl.createCommand(fixture.getState(), order).toByteString());
        fixture.setState(machine.getState());
        return rejection;
    }

    private void saveOrder(RevertOrder order) {
        fixture.setState(
                Commands.applyCommand(fixture.getState(), OrderControl.createCommand(fixture.getState(), order)));
    }
}
