package dev.koru.api;

import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** A label of a cohort or a model is the text {@code key=value}. */
public final class Labels {
    public static final int MAX_KEY_COUNT = 32;
    public static final int MAX_VALUES_PER_COHORT = 8;
    private static final Pattern FORMAT =
            Pattern.compile("[^=\\p{Cc}\\p{Cf}]{1,64}=[^\\p{Cc}\\p{Cf}]{1," + Validation.MAX_LABEL_LENGTH + "}");

    private Labels() {}

    public static boolean isValid(String label) {
        return FORMAT.matcher(label).matches();
    }

    public static void checkLabel(String label) {
        Validation.require(
                isValid(label),
                "a label must be KEY=VALUE, with 1 to 64 and 1 to " + Validation.MAX_LABEL_LENGTH
                        + " printable characters, but is " + Validation.quote(label));
    }

    public static Set<String> getKeys(List<String> labels) {
        return labels.stream().map(Labels::getKey).collect(Collectors.toSet());
    }

    public static String getKey(String label) {
        return label.substring(0, label.indexOf('='));
    }
}
