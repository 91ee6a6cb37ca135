package tidewell.catalog.directory;

import java.util.List;
import java.util.stream.Stream;
import tidewell.catalog.wire.Author;

/**
 * Which of the catalog's leaders made which of its versions. A catalog that went back to old disks and was changed there
 * has given some versions a second meaning, and only their authors tell the two apart.
 *
 * @param latest oldest first
 */
public record VersionAuthors(List<Author> latest) {
    /** A copy from before that many authors can no longer be shown to be of the same history, and is taken for another. */
    private static final int MAX_KEPT = 256;

    /** 0 for a version that is older than the list. */
    public long of(long version) {
        return latest.stream()
                .filter(author -> author.getFirstVersion() <= version)
                .mapToLong(Author::getId)
                .reduce(0, (_, later) -> later);
    }

    public VersionAuthors with(long id, long firstVersion) {
        var next = Author.newBuilder().setId(id).setFirstVersion(firstVersion).build();
        return new VersionAuthors(Stream.concat(
                        latest.stream().skip(Math.max(0, latest.size() + 1 - MAX_KEPT)), Stream.of(next))
                .toList());
    }
}
