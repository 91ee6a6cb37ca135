package tidewell.settlement.query;

import java.io.IOException;

/** Starts scans of one pool's record at one point in time. */
public interface Scanner {
    Scan scan(Selection selection) throws IOException;
}
