package dev.koru.simulator.scenario;

/** An unreadable or invalid scenario. The message names the file or key and the cause. */
public final class ScenarioException extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    public ScenarioException(String message) {
        super(message);
    }

    public ScenarioException(String message, Throwable cause) {
        super(message, cause);
    }
}
