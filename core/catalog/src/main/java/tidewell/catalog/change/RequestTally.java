package tidewell.catalog.change;

import java.util.function.Supplier;
import tidewell.catalog.wire.Outcome;
import tidewell.common.InputException;

/** What a request did, or would do, for the person who sent it. */
public final class RequestTally {
    private static final int MAX_CHANGES_SHOWN = 100;

    private final Outcome.Builder outcome = Outcome.newBuilder();

    private final RecordedChanges recorded = new RecordedChanges();

    public static InputException refusal(int line, String cause) {
        return new InputException(line == 0 ? cause : "line " + line + ": " + cause);
    }

    public void unchanged() {
        count("unchanged");
    }

    public void changed(String fate, Supplier<String> description) {
        count(fate);
        if (outcome.getChangesCount() < MAX_CHANGES_SHOWN) {
            outcome.addChanges(description.get());
        }
    }

    public void warn(String warning) {
        if (outcome.getWarningsCount() < MAX_CHANGES_SHOWN) {
            outcome.addWarnings(warning);
        }
    }

    public void warnOfThePast(long rows) {
        if (rows > 0) {
            warn("rows that lie in the past, which stays as it was: " + rows);
        }
    }

    public RecordedChanges recorded() {
        return recorded;
    }

    public Outcome.Builder outcome() {
        return outcome;
    }

    private void count(String fate) {
        outcome.putCounts(fate, outcome.getCountsOrDefault(fate, 0) + 1);
    }
}
