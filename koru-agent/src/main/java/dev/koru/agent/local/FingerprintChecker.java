package dev.koru.agent.local;

import dev.koru.agent.model.ModelFingerprints;
import java.util.function.Consumer;

/**
 * Passes a large model whose fingerprint is unchanged without waiting for its content, which it reads afterwards. If that is
 * damaged, as by a bad sector, a second result follows the first.
 */
public record FingerprintChecker(ModelFingerprints fingerprints, ModelChecker contentChecker) implements ModelChecker {
    @Override
    public void checkModel(String digest, Consumer<Boolean> onResult) {
        if (!fingerprints.isLarge(digest)) {
            contentChecker.checkModel(digest, onResult);
            return;
        }
        int damageCount = fingerprints.countSilentDamage(digest);
        fingerprints.checkUnchanged(digest, unchanged -> {
            if (unchanged) {
                onResult.accept(true);
            }
            contentChecker.checkModel(digest, intact -> {
                if (!unchanged) {
                    onResult.accept(intact);
                } else if (!intact || fingerprints.countSilentDamage(digest) != damageCount) {
                    // A concurrent check may have found the damage, and had it repaired.
                    onResult.accept(false);
                }
            });
        });
    }
}
