package tidewell.verification;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.tools.ToolProvider;

/**
 * The product with one piece of its source changed, compiled and loaded apart from the real one. The shipped code thus
 * has no switch for any safeguard.
 *
 * @param type as {@code module.Class}
 * @param from must occur once in that class's source, however it is wrapped
 */
record Mutant(String type, String from, String to) {
    private static final List<String> RELOADED =
            List.of("tidewell.agent.", "tidewell.dispatch.", "tidewell.replication.", "tidewell.verification.");

    /** Logging is set up once for the JVM, so all runs must report to the same class. */
    private static final List<String> SHARED = List.of(
            "tidewell.replication.format.",
            "tidewell.verification.world.SwallowedErrors",
            "tidewell.verification.world.Timeline",
            "tidewell.verification.world.Check",
            "tidewell.verification.world.Run");

    ClassLoader load(Path folder) throws IOException {
        compileInto(folder);
        return new Loader(folder);
    }

    void compileInto(Path folder) throws IOException {
        String module = type.substring(0, type.indexOf('.'));
        String group = Map.of("agent", "site", "desk", "edge", "node", "").getOrDefault(module, "core");
        Path original = Path.of("../..", group, module, "src/main/java/tidewell", type.replace('.', '/') + ".java");
        String source = Files.readString(original);
        var place = Pattern.compile(Pattern.quote(from).replace(" ", "\\E\\s*\\Q"));
        assertThat(place.matcher(source).results().count())
                .as(
                        "places in %s that read `%s`; if that code has changed, change this mutant to match",
                        original, from)
                .isOne();

        Path changed = folder.resolve(original.getFileName());
        Files.writeString(changed, place.matcher(source).replaceFirst(Matcher.quoteReplacement(to)));
        int status = ToolProvider.getSystemJavaCompiler()
                .run(null, null, null, "-proc:none", "-d", folder.toString(), changed.toString());
        assertThat(status).as("the compiler's status").isZero();
    }

    private static final class Loader extends ClassLoader {
        private final Path folder;

        Loader(Path folder) {
            super(Mutant.class.getClassLoader());
            this.folder = folder;
        }

        @Override
        protected synchronized Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
            if (RELOADED.stream().noneMatch(name::startsWith) || SHARED.stream().anyMatch(name::startsWith)) {
                return super.loadClass(name, resolve);
            }
            Class<?> loaded = findLoadedClass(name);
            return loaded != null ? loaded : findClass(name);
        }

        @Override
        protected Class<?> findClass(String name) throws ClassNotFoundException {
            String file = name.replace('.', '/') + ".class";
            Path mutated = folder.resolve(file);
            try (InputStream in = Files.exists(mutated) ? Files.newInputStream(mutated) : getResourceAsStream(file)) {
                if (in == null) {
                    throw new ClassNotFoundException(name);
                }
                byte[] bytes = in.readAllBytes();
                return defineClass(name, bytes, 0, bytes.length);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
