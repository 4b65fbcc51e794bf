package dev.koru.api.fleet;

import org.jspecify.annotations.Nullable;

/** Selects one of the robots' independently released models. */
public record ComponentQuery(@Nullable String component) {
    public static final String MAIN_NAME = "main";
    public static final ComponentQuery MAIN = new ComponentQuery(null);
}
