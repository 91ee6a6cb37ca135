package tidewell.common;

import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Keeps people's text from being read as HTML or SVG. */
public final class Markup {
    private static final Pattern GAP = Pattern.compile("\\{\\{(\\w+)}}");

    private Markup() {}

    /** Puts each part, which is markup already, where the template names it in double braces. */
    public static String fill(String template, Map<String, String> parts) {
        return GAP.matcher(template)
                .replaceAll(gap -> Matcher.quoteReplacement(Objects.requireNonNull(parts.get(gap.group(1)))));
    }

    public static String escape(String text) {
        return text.replace("&", "&amp;")
                .replace("<", "&lt;")
                .replace(">", "&gt;")
                .replace("'", "&#39;")
                .replace("\"", "&quot;");
    }
}
