package tidewell.verification.pool;

import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import tidewell.agent.Outcome;
import tidewell.protocol.Commanding;
import tidewell.protocol.Stamp;
import tidewell.protocol.unit.Command;
import tidewell.protocol.unit.Commands;
import tidewell.verification.world.Check;
import tidewell.verification.world.Timeline;

/** Promise 2. A token is fenced out from the moment any unit handles a higher one. */
public final class FenceChecker {
    /** A unit's last command. The times are on its own clock. */
    private record InForce(long token, long stamp, long holdEndsMillis, long leaseEndsMillis) {}

    private final Map<Integer, InForce> inForce = new HashMap<>();
    private final Timeline timeline;
    private final Consumer<String> count;
    private final Map<Integer, Long> appliedStamps = new HashMap<>();
    private final Map<Integer, Long> seenTokens = new HashMap<>();
    private long highestToken;

    public FenceChecker(Timeline timeline, Consumer<String> count) {
        this.timeline = timeline;
        this.count = count;
    }

    /** @param clockSound the unit's clock has kept within the drift bound, without which only the token protects it */
    public void handled(int slot, long token, long stamp, Outcome outcome, boolean clockSound) {
        count.accept("commands " + outcome.name().toLowerCase(Locale.ROOT));
        highestToken = Math.max(highestToken, token);
        long seenToken = seenTokens.merge(slot, token, Math::max);
        if (token < highestToken && token == seenToken) {
            count.accept("fenced-out commands at units that had not heard the successor");
        }
        if (outcome != Outcome.APPLIED) {
            return;
        }
        timeline.require(
                token == seenToken, Check.TOKEN_KEPT, "unit %d went back from token %d to %d", slot, seenToken, token);
        timeline.require(
                token == highestToken || !clockSound,
                Check.FENCED,
                "unit %d applied token %d, fenced out by %d",
                slot,
                token,
                highestToken);
        Long before = appliedStamps.put(slot, stamp);
        timeline.require(before == null || stamp > before, Check.FENCED, "unit %d applied commands out of order", slot);
    }

    /** A keep-alive is fenced like a command, above. It must also keep only what its own token began, and still runs. */
    public void applied(int slot, Commands commands, Command command, long nowMillis, long endsMillis) {
        if (!Commanding.isKeepAlive(command)) {
            long stamp = Stamp.of(commands.getEpoch(), commands.getRevision());
            inForce.put(slot, new InForce(commands.getToken(), stamp, nowMillis + command.getHoldMs(), endsMillis));
            return;
        }
        count.accept("keep-alives applied");
        InForce kept = Objects.requireNonNull(inForce.get(slot));
        timeline.require(
                kept.stamp() == Stamp.of(command.getKeepsEpoch(), command.getKeepsRevision())
                        && kept.token() == commands.getToken()
                        && nowMillis < kept.leaseEndsMillis()
                        && endsMillis <= kept.holdEndsMillis(),
                Check.FENCED,
                "unit %d kept %s alive from %d to %d",
                slot,
                kept,
                nowMillis,
                endsMillis);
        inForce.put(slot, new InForce(kept.token(), kept.stamp(), kept.holdEndsMillis(), endsMillis));
    }
}
