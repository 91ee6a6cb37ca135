package tidewell.common;

import java.util.Optional;
import java.util.regex.Pattern;

/** Paths as people write them. One that means another place must not become a local folder of that name. */
public final class LocalPaths {
    /** As scp and rsync tell them: a colon before any slash. That of a time, as in {@code 10:15.csv}, is none. */
    private static final Pattern REMOTE = Pattern.compile("[^/:]+:(?<!\\d\\d:(?=\\d\\d))");

    private static final Pattern HOME = Pattern.compile("~[^/$]*/|~$");

    private LocalPaths() {}

    public static Optional<String> problem(String text) {
        if (REMOTE.matcher(text).lookingAt()) {
            return Optional.of(
                    TextFiles.quote(text) + " is a URL or names another machine, and only local paths are read"
                            + " and written. Name a local or mounted one, and copy with your own tool."
                            + " If it is a local name, begin it with ./");
        }
        return HOME.matcher(text).lookingAt()
                ? Optional.of(
                        TextFiles.quote(text) + " begins with ~, which only a shell expands. Write the folder out.")
                : Optional.empty();
    }
}
