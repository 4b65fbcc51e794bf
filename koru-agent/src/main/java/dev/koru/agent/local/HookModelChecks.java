package dev.koru.agent.local;

import dev.koru.agent.model.ModelFingerprints;
import dev.koru.runtime.Cancellable;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * Checks model files for hooks. Reading a model can take minutes, so a revert only compares the fingerprint of one that
 * was verified earlier. Confined to the agent's event loop.
 */
final class HookModelChecks {
    interface FallbackListener {
        /** {@code contentRead} is false if the result rests on the fingerprint. */
        void onResult(boolean intact, boolean contentRead);
    }

    private final ModelChecker checker;
    private final ModelFingerprints fingerprints;
    private boolean backgroundCheckPending;

    HookModelChecks(ModelChecker checker, ModelFingerprints fingerprints) {
        this.checker = checker;
        this.fingerprints = fingerprints;
    }

    Cancellable checkContent(String digest, Consumer<Boolean> onResult) {
        AtomicBoolean cancelled = new AtomicBoolean();
        checker.checkModel(digest, intact -> {
            if (!cancelled.get()) {
                onResult.accept(intact);
            }
        });
        return () -> cancelled.set(true);
    }

    Cancellable checkFallback(String digest, FallbackListener listener) {
        AtomicBoolean cancelled = new AtomicBoolean();
        FallbackListener guarded = (intact, contentRead) -> {
            if (!cancelled.get()) {
                listener.onResult(intact, contentRead);
            }
        };
        fingerprints.checkUnchanged(digest, unchanged -> {
            if (unchanged) {
                guarded.onResult(true, false);
            } else {
                checker.checkModel(digest, intact -> guarded.onResult(intact, true));
            }
        });
        return () -> cancelled.set(true);
    }

    /** Finds the damage that a fingerprint does not show, such as a bad sector. */
    void verifyContent(String digest, Runnable onDamage) {
        checker.checkModel(digest, intact -> {
            if (!intact) {
                onDamage.run();
            }
        });
    }

    /** Renews the fingerprint of a verified model whose files have changed, so that the next revert need not read them. */
    void verifyIfChanged(String digest, Runnable onDamage) {
        if (backgroundCheckPending || fingerprints.findFingerprint(digest).isEmpty()) {
            return;
        }
        backgroundCheckPending = true;
        checkFallback(digest, (intact, contentRead) -> {
            backgroundCheckPending = false;
            if (!intact) {
                onDamage.run();
            }
        });
    }
}
