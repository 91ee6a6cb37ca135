package tidewell.node.api;

import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import tidewell.common.Words;
import tidewell.dispatch.host.Answer;
import tidewell.web.Response;

/**
 * An {@link Answer} as JSON, for the operator and for a node that forwarded the target.
 *
 * @param outdated true or absent
 * @param cause of a refusal: invalid, conflict, overridden or unavailable
 * @param lastSeq see {@link Answer.Refused}
 */
record Reply(
        String answer,
        @Nullable Long epoch,
        @Nullable Boolean outdated,
        @Nullable String cause,
        @Nullable String reason,
        @Nullable Long lastSeq) {
    static Reply of(Answer answer) {
        return switch (answer) {
            case Answer.Accepted(long epoch, boolean outdated) ->
                new Reply("accepted", epoch, outdated ? true : null, null, null, null);
            case Answer.Refused(Answer.Cause cause, String reason, OptionalLong lastSeq) ->
                new Reply(
                        "refused",
                        null,
                        null,
                        Words.of(cause),
                        reason,
                        lastSeq.isPresent() ? lastSeq.getAsLong() : null);
            case Answer.Unknown(String reason) -> new Reply("unknown", null, null, null, reason, null);
        };
    }

    static Response response(Answer answer) {
        int status = switch (answer) {
            case Answer.Accepted _ -> 200;
            case Answer.Unknown _ -> 504;
            case Answer.Refused refused ->
                switch (refused.cause()) {
                    case CONFLICT -> 409;
                    case OVERRIDDEN -> 423;
                    case INVALID -> 422;
                    case UNAVAILABLE -> 503;
                };
        };
        return Response.json(status, of(answer));
    }

    Answer toAnswer() {
        if (epoch != null) {
            return new Answer.Accepted(epoch, outdated != null);
        }
        String why = Objects.requireNonNullElse(reason, "");
        for (Answer.Cause known : Answer.Cause.values()) {
            if (Words.of(known).equals(cause)) {
                return new Answer.Refused(
                        known, why, lastSeq == null ? OptionalLong.empty() : OptionalLong.of(lastSeq));
            }
        }
        return new Answer.Unknown(why);
    }
}
