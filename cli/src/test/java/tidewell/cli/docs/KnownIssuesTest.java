package tidewell.cli.docs;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class KnownIssuesTest {
    private static final String ID = "([A-Z]\\d+[a-z]?)";
    private static final Pattern MARK = Pattern.compile("@ExpectedToFail\\((?:value = )?\"" + ID + "\"");
    private static final Pattern ROW = Pattern.compile("(?m)^\\| " + ID + " \\|");

    @Test
    void thePageListsJustTheBugsWhoseTestsAreExpectedToFail() throws IOException {
        Set<String> marked = new TreeSet<>();
        // Not the whole checkout, in which other tests make and delete files meanwhile.
        for (String module : Page.read("pom.xml").found(Pattern.compile("<module>(.*)</module>"))) {
            Path tests = Page.ROOT.resolve(module).resolve("src/test");
            try (Stream<Path> files = Files.exists(tests) ? Files.walk(tests) : Stream.empty()) {
                files.map(Path::toString)
                        .filter(name -> name.endsWith(".java"))
                        .forEach(name -> marked.addAll(Page.read(name).found(MARK)));
            }
        }

        assertThat(Page.read("docs/known-issues.md").found(ROW)).containsExactlyInAnyOrderElementsOf(marked);
    }
}
