package dev.koru.api.fleet;

import java.text.Normalizer;
import java.util.Locale;

/** Recognizes two spellings of one site, hardware revision, task or label, which would split a cohort or a selection silently. */
public final class Spellings {
    /** Completes an error message that names both spellings. */
    public static final String DIFFERENCE =
            " only in case, spacing, character width or final punctuation; use one spelling";

    private Spellings() {}

    /** Returns a form that is equal for all spellings of {@code name}. */
    public static String foldName(String name) {
        return Normalizer.normalize(name, Normalizer.Form.NFKC)
                .toLowerCase(Locale.ROOT)
                .replaceAll(" +", " ")
                .replaceFirst("[.,;]+$", "");
    }
}
