package dev.koru.http.openapi;

import com.github.therapi.runtimejavadoc.Comment;
import com.github.therapi.runtimejavadoc.CommentElement;
import com.github.therapi.runtimejavadoc.CommentText;
import com.github.therapi.runtimejavadoc.InlineLink;
import com.github.therapi.runtimejavadoc.InlineTag;
import com.github.therapi.runtimejavadoc.Link;
import com.github.therapi.runtimejavadoc.RuntimeJavadoc;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.reflect.RecordComponent;
import java.util.Objects;
import java.util.Properties;
import java.util.stream.Collectors;

/** Converts the Javadoc of the API records, which their build retains, to CommonMark. */
final class Descriptions {
    private static final Properties COMMON_FIELDS = readCommonFields();

    private Descriptions() {}

    static String describeType(Class<?> type) {
        return formatComment(RuntimeJavadoc.getJavadoc(type).getComment(), type);
    }

    /** Returns the empty string for an undocumented field. */
    static String describeField(RecordComponent component) {
        Class<?> type = component.getDeclaringRecord();
        return RuntimeJavadoc.getJavadoc(type).getRecordComponents().stream()
                .filter(parameter -> parameter.getName().equals(component.getName()))
                .map(parameter -> formatComment(parameter.getComment(), type))
                .findFirst()
                .orElse(COMMON_FIELDS.getProperty(component.getName(), ""));
    }

    private static String formatComment(Comment comment, Class<?> type) {
        String text = comment.getElements().stream()
                .map(element -> formatElement(element, type))
                .collect(Collectors.joining())
                .replaceAll("\\s+", " ")
                .replace(" <p>", "\n\n")
                .strip();
        return text.isEmpty() ? text : Character.toUpperCase(text.charAt(0)) + text.substring(1);
    }

    private static String formatElement(CommentElement element, Class<?> type) {
        if (element instanceof InlineTag tag) {
            return formatCode(tag.getValue());
        }
        return element instanceof InlineLink link
                ? formatLink(link.getLink(), type)
                : ((CommentText) element).getValue();
    }

    /** A link to a constant of {@code type} becomes its value. */
    private static String formatLink(Link link, Class<?> type) {
        String name = Objects.requireNonNullElse(link.getReferencedMemberName(), link.getLabel());
        try {
            return String.valueOf(type.getField(name).get(null));
        } catch (ReflectiveOperationException notAConstant) {
            return formatCode(name);
        }
    }

    private static String formatCode(String code) {
        return "`" + (code.matches("[a-z]+[A-Z]\\w*") ? SchemaRegistry.toFieldName(code) : code) + "`";
    }

    private static Properties readCommonFields() {
        try (InputStream input = Descriptions.class.getResourceAsStream("/openapi/common-fields.properties")) {
            Properties descriptions = new Properties();
            descriptions.load(input);
            return descriptions;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
