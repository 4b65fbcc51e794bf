package dev.koru.simulator.live;

import dev.koru.simulator.history.DecisionLog;
import dev.koru.simulator.scenario.Scenario;
import java.io.IOException;
import java.util.List;

/** The harmless rollouts of the components other than the measured one. The gate runs each from {@code live.start_stage} on. */
record BackgroundRollouts(RunContext context) {
    /** Starts each rollout in the background, at its {@code start} from now. */
    void startRollouts() {
        for (Scenario.Component component : listComponents()) {
            context.tasks().start(() -> {
                Thread.sleep(component.start().toMillis());
                context.errors().tryTask(getRolloutName(component), () -> startRollout(component));
            });
        }
    }

    /** Describes each rollout that the gate has rolled back. */
    List<String> listRollbacks() {
        return listComponents().stream()
                .map(BackgroundRollouts::getRolloutName)
                .filter(name -> context.operator().listDecisions(name).stream().anyMatch(DecisionLog::isRollback))
                .map(name -> name + " is harmless, but was rolled back")
                .toList();
    }

    private List<Scenario.Component> listComponents() {
        Scenario scenario = context.model().getScenario();
        return scenario.listComponents().stream()
                .filter(component -> !component.equals(scenario.getMeasuredComponent()))
                .toList();
    }

    private void startRollout(Scenario.Component component) throws IOException {
        String name = getRolloutName(component);
        context.startRollout(name, component.name() + "-1", component.name(), name.hashCode());
        for (int stage = 1; stage < context.getSettings().startStage(); stage++) {
            context.operator().advanceRollout(name);
        }
    }

    private static String getRolloutName(Scenario.Component component) {
        return component.name() + "-release";
    }
}
