package tidewell.desk.record.cli;

import java.io.IOException;
import java.nio.file.Path;
import tidewell.common.InputException;
import tidewell.web.NodeClient;

/**
 * Tells the cluster that it has a whole backup, for the metric of its age.
 *
 * @param takenUs by the nodes' clock
 */
public record BackupReport(String copy, long takenUs) {
    public static final String ROUTE = "/v1/backups";
    public static final String LOCAL = "local";
    public static final String OFF_SITE = "offsite";

    /** A backup is as old as its oldest pool. */
    static void send(NodeClient client, String copy, Path folder) throws IOException {
        long takenMicros = BackupList.read(folder).stream()
                .flatMap(list -> list.pools().values().stream())
                .mapToLong(BackupList.Entry::savedUs)
                .min()
                .orElseThrow(() -> new InputException(folder + " holds no backup: run `tidewell backup` on it first"));
        client.post(ROUTE, new BackupReport(copy, takenMicros), Object.class);
    }
}
