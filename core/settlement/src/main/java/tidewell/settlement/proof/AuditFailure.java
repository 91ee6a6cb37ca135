package tidewell.settlement.proof;

import java.io.IOException;

/** Names the first part of an archive or export that is altered, missing or out of place. */
public final class AuditFailure extends IOException {
    private static final long serialVersionUID = 1;

    public AuditFailure(String finding) {
        super(finding);
    }
}
