package tidewell.common;

import java.io.IOException;
import java.io.Reader;
import java.io.StringReader;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.snakeyaml.engine.v2.api.LoadSettings;
import org.snakeyaml.engine.v2.api.lowlevel.Compose;
import org.snakeyaml.engine.v2.common.ScalarStyle;
import org.snakeyaml.engine.v2.exceptions.Mark;
import org.snakeyaml.engine.v2.exceptions.MarkedYamlEngineException;
import org.snakeyaml.engine.v2.exceptions.YamlEngineException;
import org.snakeyaml.engine.v2.nodes.MappingNode;
import org.snakeyaml.engine.v2.nodes.Node;
import org.snakeyaml.engine.v2.nodes.NodeTuple;
import org.snakeyaml.engine.v2.nodes.ScalarNode;
import org.snakeyaml.engine.v2.nodes.SequenceNode;
import org.snakeyaml.engine.v2.nodes.Tag;
import org.snakeyaml.engine.v2.schema.CoreSchema;

/** A value in a YAML file. It knows its line and key, so every complaint about it can name them. */
public final class Yaml {
    private static final int NO_LINE = 0;
    private static final int MAX_ALIASES = 10_000;
    private static final LoadSettings SETTINGS = LoadSettings.builder()
            .setSchema(new CoreSchema())
            .setMaxAliasesForCollections(MAX_ALIASES)
            .build();

    private final String source;
    private final String key;
    private final int line;
    private final Node node;
    private final Map<String, Yaml> overrides;

    private Yaml(String source, String key, int line, Node node) {
        this(source, key, line, node, Map.of());
    }

    private Yaml(String source, String key, int line, Node node, Map<String, Yaml> overrides) {
        this.overrides = overrides;
        this.source = source;
        this.key = key;
        this.line = line;
        this.node = node;
    }

    public static Yaml read(Path file) {
        return read(file.toString(), TextFiles.open(file));
    }

    /** Reads text from elsewhere, which messages call {@code source}. Closes the text. */
    public static Yaml read(String source, Reader text) {
        try (text) {
            Node root = new Compose(SETTINGS)
                    .composeReader(text)
                    .orElseThrow(() -> new InputException(source + ": it is empty. Write its settings in it."));
            return new Yaml(source, "", lineOf(root.getStartMark()), root);
        } catch (MarkedYamlEngineException e) {
            throw new InputException(
                    source + " line " + lineOf(e.getProblemMark()) + ": this is not valid YAML (" + e.getProblem()
                            + "). Check brackets, quotes and indentation, and indent with spaces.",
                    e);
        } catch (YamlEngineException e) {
            throw TextFiles.unreadable(source, e.getCause() == null ? e : e.getCause());
        } catch (IOException e) {
            throw TextFiles.unreadable(source, e);
        }
    }

    /**
     * This mapping as a record, whose components are spelt as {@link Words#key} says. A key is required unless its
     * component is {@code @Nullable} or has a {@link Default}. Any other key is an error, unless the caller reads it
     * itself and names it here. A component of type {@code Yaml} is left for the caller to read. An
     * {@link InputException} from the record's constructor is given this value's place.
     */
    public <T> T as(Class<T> recordType, String... otherKeys) {
        return RecordBinder.bind(this, recordType, List.of(otherKeys));
    }

    /** This mapping with one key set to a value that was given elsewhere, such as on the command line. */
    public Yaml with(String name, Yaml value) {
        Map<String, Yaml> changed = new LinkedHashMap<>(overrides);
        changed.put(name, new Yaml(value.source, "", NO_LINE, value.node));
        return new Yaml(source, key, line, node, changed);
    }

    /** Text taken as it is, whatever YAML would make of it. */
    public static Yaml literal(String source, String text) {
        return new Yaml(source, "", NO_LINE, new ScalarNode(Tag.STR, text, ScalarStyle.DOUBLE_QUOTED));
    }

    /** The value that this text spells in YAML. */
    public Yaml parsed() {
        return read(source, new StringReader(text()));
    }

    /** This value as one line of YAML. */
    public String inline() {
        return switch (node) {
            case MappingNode _ ->
                entries().entrySet().stream()
                        .map(entry -> entry.getKey() + ": " + entry.getValue().inline())
                        .collect(Collectors.joining(", ", "{", "}"));
            case SequenceNode _ -> items().stream().map(Yaml::inline).collect(Collectors.joining(", ", "[", "]"));
            case ScalarNode scalar when scalar.isPlain() && text().matches("[\\w.+-]*") -> text();
            default -> "'" + text().replace("'", "''") + "'";
        };
    }

    public boolean isMapping() {
        return node instanceof MappingNode;
    }

    /** The value under a key. A key with no value counts as left out. */
    public Optional<Yaml> find(String name) {
        return Optional.ofNullable(entries().get(name))
                .filter(value -> !value.node.getTag().equals(Tag.NULL));
    }

    public Yaml get(String name) {
        return find(name).orElseThrow(() -> error("the key " + name + " is missing. Add it."));
    }

    public Map<String, Yaml> entries() {
        if (!(node instanceof MappingNode mapping)) {
            throw error("keys and values are expected here. Write them as key: value.");
        }
        Map<String, Yaml> entries = new LinkedHashMap<>();
        for (NodeTuple entry : mapping.getValue()) {
            int entryLine = lineOf(entry.getKeyNode().getStartMark());
            String name = new Yaml(source, key, entryLine, entry.getKeyNode()).text();
            Yaml value = new Yaml(source, name, entryLine, entry.getValueNode());
            if (entries.put(name, value) != null) {
                throw value.error("the key is given twice. Remove one.");
            }
        }
        entries.putAll(overrides);
        return entries;
    }

    void allowOnly(Collection<String> known) {
        entries().forEach((name, value) -> {
            if (!known.contains(name)) {
                throw new InputException(value.place() + ": unknown key " + TextFiles.quote(name)
                        + ". The keys here are: " + String.join(", ", known) + ".");
            }
        });
    }

    /** The items of a list. Any other value is a list of one. */
    public List<Yaml> items() {
        return node instanceof SequenceNode list
                ? list.getValue().stream()
                        .map(item -> new Yaml(source, key, lineOf(item.getStartMark()), item))
                        .toList()
                : List.of(this);
    }

    public String text() {
        if (node instanceof ScalarNode scalar) {
            return scalar.getValue();
        }
        throw error("one value is expected here, not a list or keys. Give one.");
    }

    public double number(double min, double max) {
        double value = Numbers.parse(text());
        if (Double.isNaN(value)) {
            throw error(TextFiles.quote(text()) + " is not a number. Write it like 12.5, with no unit.");
        }
        if (value < min || value > max) {
            throw error(Numbers.outOfRange(value, min, max));
        }
        return value;
    }

    public long whole(double min, double max) {
        double rounded = number(min, max);
        try {
            return new BigDecimal(text()).longValueExact();
        } catch (ArithmeticException e) {
            throw error(Numbers.plain(rounded) + " is not a whole number of at most 63 bits. Give one.");
        }
    }

    /** An error in this value. The problem gives the cause and what to do. */
    public InputException error(String problem) {
        return new InputException(place() + (key.isEmpty() ? "" : ", " + key) + ": " + problem);
    }

    private String place() {
        return line == NO_LINE ? source : source + " line " + line;
    }

    private static int lineOf(Optional<Mark> mark) {
        return mark.map(Mark::getLine).orElse(0) + 1;
    }
}
