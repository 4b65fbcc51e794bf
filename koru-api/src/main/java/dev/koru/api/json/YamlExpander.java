package dev.koru.api.json;

import com.fasterxml.jackson.databind.JsonMappingException;
import java.io.StringReader;
import java.io.StringWriter;
import java.util.regex.Pattern;
import org.yaml.snakeyaml.DumperOptions;
import org.yaml.snakeyaml.LoaderOptions;
import org.yaml.snakeyaml.error.YAMLException;
import org.yaml.snakeyaml.nodes.MappingNode;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.nodes.NodeTuple;
import org.yaml.snakeyaml.nodes.ScalarNode;
import org.yaml.snakeyaml.nodes.SequenceNode;
import org.yaml.snakeyaml.nodes.Tag;

/**
 * Rewrites the YAML constructs that Jackson misreads. It reads an alias as the name of its anchor, ignores merge keys,
 * and reads digits after a leading zero as octal. So aliases and merge keys are expanded, and such digits are quoted:
 * a text field then keeps them as written, and a numeric field reads them as decimal, as YAML 1.2 does.
 */
public final class YamlExpander {
    private static final Pattern AFFECTED_SYNTAX = Pattern.compile("\\*|<<|(?<![\\w.:])0[0-9_]");
    private static final Pattern LEADING_ZERO_INTEGER = Pattern.compile("[-+]?0[0-9_]+");
    private static final int MAX_EXPANDED_LENGTH = 2 << 20;
    private static final int NODE_OVERHEAD_LENGTH = 8;
    private static final int MAX_DEPTH = 50;

    private int expandedLength;

    private YamlExpander() {}

    public static String expandDocument(String text) throws JsonMappingException {
        if (!AFFECTED_SYNTAX.matcher(text).find()) {
            return text;
        }
        LoaderOptions options = new LoaderOptions();
        options.setMergeOnCompose(true);
        options.setMaxAliasesForCollections(Integer.MAX_VALUE);
        org.yaml.snakeyaml.Yaml yaml = new org.yaml.snakeyaml.Yaml(options);
        try {
            Node root = yaml.compose(new StringReader(text));
            StringWriter expanded = new StringWriter();
            if (root != null) {
                yaml.serialize(new YamlExpander().copyNode(root, 0), expanded);
            }
            return expanded.toString();
        } catch (YAMLException e) {
            throw new JsonMappingException(null, e.getMessage(), e);
        }
    }

    private Node copyNode(Node node, int depth) {
        expandedLength += NODE_OVERHEAD_LENGTH;
        if (depth > MAX_DEPTH || expandedLength > MAX_EXPANDED_LENGTH) {
            throw new YAMLException(
                    "the aliases are recursive, or expand to more than " + MAX_EXPANDED_LENGTH + " characters");
        }
        if (node instanceof SequenceNode sequence) {
            return new SequenceNode(
                    Tag.SEQ,
                    sequence.getValue().stream()
                            .map(item -> copyNode(item, depth + 1))
                            .toList(),
                    DumperOptions.FlowStyle.BLOCK);
        }
        if (node instanceof MappingNode mapping) {
            return new MappingNode(
                    Tag.MAP,
                    mapping.getValue().stream()
                            .map(field -> new NodeTuple(
                                    copyNode(field.getKeyNode(), depth + 1), copyNode(field.getValueNode(), depth + 1)))
                            .toList(),
                    DumperOptions.FlowStyle.BLOCK);
        }
        ScalarNode scalar = (ScalarNode) node;
        expandedLength += scalar.getValue().length();
        return LEADING_ZERO_INTEGER.matcher(scalar.getValue()).matches()
                ? new ScalarNode(Tag.STR, scalar.getValue(), null, null, DumperOptions.ScalarStyle.DOUBLE_QUOTED)
                : new ScalarNode(scalar.getTag(), scalar.getValue(), null, null, scalar.getScalarStyle());
    }
}
