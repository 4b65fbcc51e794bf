package dev.koru.api.model;

import dev.koru.api.Labels;
import dev.koru.api.Validation;
import java.util.List;

/**
 * Labels of a model, such as a commit or a ticket.
 *
 * @param labels entries {@code key=value}, which replace the model's labels with the same keys
 */
public record LabelRequest(List<String> labels) {
    public LabelRequest {
        Validation.requireRange("the number of labels", labels.size(), 0, Labels.MAX_KEY_COUNT);
        labels.forEach(Labels::checkLabel);
    }
}
