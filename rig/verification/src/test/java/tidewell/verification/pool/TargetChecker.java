package tidewell.verification.pool;

import java.util.HashMap;
import java.util.Map;
import tidewell.dispatch.host.Answer;
import tidewell.protocol.log.Allocation;
import tidewell.verification.world.Check;
import tidewell.verification.world.Timeline;

/** Promise 1. That the record is on a majority's disks and never changes is checked by the chronicle. */
final class TargetChecker {
    private record Asked(long seq, long watts) {}

    private final Timeline timeline;
    private final PoolRecord record;
    private final Map<Asked, Integer> notRefused = new HashMap<>();

    TargetChecker(Timeline timeline, PoolRecord record) {
        this.timeline = timeline;
        this.record = record;
    }

    void offered(Target target) {
        notRefused.merge(new Asked(target.seq(), target.watts()), 1, Integer::sum);
    }

    void answered(Target target, Answer answer) {
        if (answer instanceof Answer.Refused) {
            notRefused.merge(new Asked(target.seq(), target.watts()), -1, Integer::sum);
        } else if (answer instanceof Answer.Accepted(long epoch, var _)) {
            boolean recorded = record.revision(epoch, 0)
                    .filter(entry -> asked(entry.getAllocation()).equals(new Asked(target.seq(), target.watts())))
                    .isPresent();
            timeline.require(recorded, Check.DURABLE, "%s was accepted as epoch %d, which it is not", target, epoch);
        }
    }

    void finish() {
        long epoch = 0;
        long seq = -1;
        for (Allocation first : record.targets()) {
            timeline.require(
                    first.getEpoch() == ++epoch
                            && (first.getKeptMs() == 0 ? first.getSeq() > seq : first.getSeq() == seq),
                    Check.DURABLE,
                    "epoch %d is out of order",
                    first.getEpoch());
            timeline.require(
                    notRefused.getOrDefault(asked(first), 0) > 0,
                    Check.DURABLE,
                    "%s is in the record, but every attempt at it was refused",
                    asked(first));
            seq = first.getSeq();
        }
    }

    private static Asked asked(Allocation first) {
        return new Asked(first.getSeq(), first.getTargetW());
    }
}
