package tidewell.replication;

import org.jspecify.annotations.Nullable;
import tidewell.replication.liveness.FailureDetector;
import tidewell.replication.storage.SharedSyncs;

/**
 * What the logs of a node share.
 *
 * @param syncs none for a log that syncs by itself
 */
public record SharedLogServices(@Nullable SharedSyncs syncs, FailureDetector detector) {}
