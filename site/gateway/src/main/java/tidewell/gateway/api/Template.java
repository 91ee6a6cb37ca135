package tidewell.gateway.api;

import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tidewell.common.TextFiles;
import tidewell.common.Yaml;

/** A text with variables, such as {@code ${id}}. */
record Template(String text) {
    private static final Pattern VARIABLE = Pattern.compile("\\$\\{([^}]*)}");

    static Template of(Yaml value, Set<String> variables) {
        var template = new Template(value.text());
        template.fill(name -> {
            if (!variables.contains(name)) {
                throw value.error("%s is no variable here. Use one of: %s."
                        .formatted(TextFiles.quote(name), String.join(", ", new TreeSet<>(variables))));
            }
            return "";
        });
        return template;
    }

    boolean has(String variable) {
        return text.contains("${" + variable + "}");
    }

    String fill(UnaryOperator<String> values) {
        return VARIABLE.matcher(text).replaceAll(found -> Matcher.quoteReplacement(values.apply(found.group(1))));
    }
}
