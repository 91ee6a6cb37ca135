package tidewell.catalog.directory;

/**
 * Which founding of a cluster a directory comes from. A restore founds the cluster again under the same name, numbers and
 * addresses, so nothing else tells its nodes from those of the cluster that it replaces.
 *
 * @param id drawn by the catalog's leader, or 0 in a directory from before that
 * @param version the one that brought the id. Without an id, the directory's own
 */
public record ClusterOrigin(long id, long version) {
    /** An empty disk can join any cluster. */
    public static final ClusterOrigin BLANK = new ClusterOrigin(0, 0);

    /** A directory with no id is of the same history only if it ends before the id was drawn. */
    public boolean agreesWith(ClusterOrigin other) {
        if (id == 0) {
            return other.id == 0 || version < other.version;
        }
        return other.id == 0 ? other.version < version : id == other.id;
    }
}
