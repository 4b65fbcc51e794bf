package dev.koru.protocol;

import dev.koru.protocol.wire.ModelManifest;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A model can require a minimum version of other components. Controllers and agents share these rules. All maps are by the wire
 * name of a component.
 */
public final class Requirements {
    private static final Pattern REQUIREMENT = Pattern.compile("([^>]+)>=([1-9][0-9]{0,8})");

    private Requirements() {}

    /** Returns whether {@code model} has a version or a requirement. An agent of feature level 6 rejects its signature then. */
    public static boolean hasDeclaration(ModelManifest model) {
        return model.getVersion() != 0 || model.getRequiredVersionsCount() > 0;
    }

    /** Returns what the signature of {@code model} covers: its digest, and any version and requirements. */
    public static String formatSignedText(ModelManifest model) {
        return hasDeclaration(model)
                ? "%s\ncomponent %s\nversion %s\nrequires %s"
                        .formatted(
                                model.getDigest(),
                                Components.toDisplayName(model.getComponent()),
                                Integer.toString(model.getVersion()),
                                String.join(",", formatRequirements(model)))
                : model.getDigest();
    }

    /** Returns sorted entries of the form {@code perception>=41}. */
    public static List<String> formatRequirements(ModelManifest model) {
        return model.getRequiredVersionsMap().entrySet().stream()
                .map(entry -> Components.toDisplayName(entry.getKey()) + ">=" + entry.getValue())
                .sorted()
                .toList();
    }

    /** Parses comma-separated entries of {@link #formatRequirements}, or throws {@link IllegalArgumentException}. */
    public static Map<String, Integer> parseRequirements(String text) {
        Map<String, Integer> versions = new TreeMap<>();
        for (String entry : text.isEmpty() ? new String[0] : text.split(",", -1)) {
            Matcher fields = REQUIREMENT.matcher(entry);
            if (!fields.matches() || !Components.isValidName(fields.group(1))) {
                throw new IllegalArgumentException(
                        "a requirement must be COMPONENT>=VERSION with a positive version, such as perception>=41");
            }
            versions.merge(Components.toWireName(fields.group(1)), Integer.parseInt(fields.group(2)), Math::max);
        }
        if (versions.size() >= Components.MAX_COUNT) {
            throw new IllegalArgumentException(
                    "a model can require at most " + (Components.MAX_COUNT - 1) + " components");
        }
        return versions;
    }

    /** Returns whether {@code other} satisfies what {@code model} requires of {@code component}. The default instance is no model. */
    public static boolean accepts(ModelManifest model, String component, ModelManifest other) {
        return other.getVersion() >= model.getRequiredVersionsOrDefault(component, 0);
    }

    /** Returns the first component, by name, whose model in {@code models} is absent or too old for {@code model}. */
    public static Optional<String> findUnmet(ModelManifest model, Map<String, ModelManifest> models) {
        return model.getRequiredVersionsMap().keySet().stream()
                .filter(component ->
                        !accepts(model, component, models.getOrDefault(component, ModelManifest.getDefaultInstance())))
                .sorted()
                .findFirst();
    }

    /**
     * Selects a model for each component from its {@code preferences}, so that every requirement is met. A model is skipped only if
     * another component's selection is too old for it. A component whose models are all skipped is absent, and must stop.
     */
    public static Map<String, ModelManifest> selectModels(Map<String, List<ModelManifest>> preferences) {
        Map<String, Iterator<ModelManifest>> remaining = new TreeMap<>();
        Map<String, ModelManifest> selection = new TreeMap<>();
        preferences.forEach((component, models) ->
                selectNext(selection, component, remaining.computeIfAbsent(component, absent -> models.iterator())));
        boolean changed = true;
        while (changed) {
            changed = false;
            for (Map.Entry<String, Iterator<ModelManifest>> entry : remaining.entrySet()) {
                ModelManifest model = selection.get(entry.getKey());
                if (model != null && findUnmet(model, selection).isPresent()) {
                    selectNext(selection, entry.getKey(), entry.getValue());
                    changed = true;
                }
            }
        }
        return selection;
    }

    private static void selectNext(
            Map<String, ModelManifest> selection, String component, Iterator<ModelManifest> models) {
        if (models.hasNext()) {
            selection.put(component, models.next());
        } else {
            selection.remove(component);
        }
    }
}
