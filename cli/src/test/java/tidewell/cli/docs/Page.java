package tidewell.cli.docs;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A Markdown file of the repository. {@code name} is its path from the root. */
record Page(String name, String text) {
    static final Path ROOT = Path.of("..").toAbsolutePath().normalize();

    private static final Pattern FENCE = Pattern.compile("(?ms)^```(\\w*)\\n(.*?)^```$");
    private static final Pattern INDENTED = Pattern.compile("(?m)(?<=\\n\\n)( {4}.*\\n)+");
    private static final Pattern ROW = Pattern.compile("(?m)^\\| `((?:\\./)?tidewell [^`]+)`");
    private static final Pattern MENTION = Pattern.compile("`((?:\\./)?tidewell [^`]+)`");
    private static final Pattern LINK = Pattern.compile("]\\(([^)\\s]+)\\)");
    private static final Pattern HEADING = Pattern.compile("(?m)^#+ (.*)");

    static Page read(String name) {
        try {
            return new Page(name, Files.readString(ROOT.resolve(name)));
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
    }

    /** What a user reads. The journal is left out, since it tells of commands as they once were. */
    static List<Page> manual() throws IOException {
        var pages = new ArrayList<>(List.of(read("README.md"), read("CHANGELOG.md")));
        for (String folder : List.of("docs", "examples", "core", "edge", "site", "rig")) {
            pages.addAll(under(folder));
        }
        return pages;
    }

    /** Pages lie at most one folder down. Deeper ones, which other modules' builds are writing, are not walked. */
    static List<Page> under(String folder) throws IOException {
        try (Stream<Path> files = Files.walk(ROOT.resolve(folder), 2)) {
            return files.map(file -> ROOT.relativize(file).toString())
                    .filter(name -> name.endsWith(".md"))
                    .sorted()
                    .map(Page::read)
                    .toList();
        }
    }

    /** What is there to be pasted: shell blocks, indented {@code tidewell} lines, and the first cells of tables. */
    List<String> commands() {
        Stream<String> fenced = FENCE.matcher(text)
                .results()
                .filter(block -> block.group(1).equals("sh"))
                .flatMap(block -> statements(block.group(2)).stream());
        Stream<String> indented = INDENTED.matcher(prose())
                .results()
                .flatMap(block -> statements(block.group().indent(-4)).stream())
                .filter(line -> line.matches("(?s)(\\./)?tidewell .*"));
        return Stream.of(fenced, indented, inProse(ROW)).flatMap(each -> each).toList();
    }

    /** Commands named in passing, which may leave their arguments out. */
    List<String> mentions() {
        return inProse(MENTION).map(mention -> mention.replace('\n', ' ')).toList();
    }

    /** Those that stay inside the repository. */
    List<String> links() {
        return inProse(LINK).filter(link -> !link.contains("://")).toList();
    }

    List<String> anchors() {
        return inProse(HEADING)
                .map(heading -> heading.toLowerCase(Locale.ROOT)
                        .replaceAll("[^\\w -]", "")
                        .replace(' ', '-'))
                .toList();
    }

    /** The first group of each match. */
    List<String> found(Pattern pattern) {
        return inProse(pattern).toList();
    }

    private Stream<String> inProse(Pattern pattern) {
        return pattern.matcher(prose()).results().map(match -> match.group(1));
    }

    private String prose() {
        return FENCE.matcher(text).replaceAll("");
    }

    /** A statement goes on after a backslash or a pipe, and a loop until its {@code done}. */
    private static List<String> statements(String block) {
        var statements = new ArrayList<String>();
        var open = new StringBuilder();
        boolean inLoop = false;
        for (String line : block.lines().toList()) {
            if (open.isEmpty() && (line.isBlank() || line.startsWith("#"))) {
                continue;
            }
            open.append(line).append('\n');
            inLoop = line.endsWith("; do") || (inLoop && !line.equals("done"));
            if (!inLoop && !line.endsWith("\\") && !line.endsWith("|")) {
                statements.add(open.toString().strip());
                open.setLength(0);
            }
        }
        if (!open.isEmpty()) {
            throw new AssertionError("this statement never ends: " + open);
        }
        return statements;
    }

    @Override
    public String toString() {
        return name;
    }
}
