package dev.koru.cli.summary;

import dev.koru.cli.common.TextFormats;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A fragment of HTML. Each child that is not itself markup becomes escaped text. */
record Markup(String html) {
    static final Markup EMPTY = new Markup("");

    /** {@code tag} is the element's name, followed by its attributes. It is not escaped. */
    static Markup createElement(String tag, @Nullable Object... children) {
        return new Markup("<" + tag + ">" + join(Arrays.stream(children)).html + "</" + tag.split(" ", 2)[0] + ">");
    }

    static Markup join(Stream<?> children) {
        return new Markup(children.map(child ->
                        child instanceof Markup markup ? markup.html : escapeText(TextFormats.formatValue(child)))
                .collect(Collectors.joining()));
    }

    /** Returns {@code emptyText} if there are no rows. */
    static Markup createTable(List<String> headers, Stream<? extends List<?>> rows, String emptyText) {
        Markup body = join(rows.map(row -> createRow("td", row)));
        return body.equals(EMPTY)
                ? createElement("p", emptyText)
                : createElement(
                        "table", createElement("thead", createRow("th", headers)), createElement("tbody", body));
    }

    static Markup createPreformatted(String text) {
        return createElement("pre", new Markup(escapeText(text)));
    }

    private static Markup createRow(String cellTag, List<?> cells) {
        return new Markup(createElement("tr", join(cells.stream().map(cell -> createElement(cellTag, cell)))).html
                + "\n");
    }

    private static String escapeText(String text) {
        return text.replace("&", "&amp;").replace("<", "&lt;").replace(">", "&gt;");
    }
}
