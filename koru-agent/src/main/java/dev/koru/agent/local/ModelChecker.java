package dev.koru.agent.local;

import java.util.function.Consumer;

/** Checks a stored model just before a control process reads it. Called on the agent's event loop. */
@FunctionalInterface
public interface ModelChecker {
    /** Passes whether the model is present and intact to {@code onResult}, in a later task. A negative result may follow a positive one. */
    void checkModel(String digest, Consumer<Boolean> onResult);
}
