package tidewell.checker;

import java.util.List;
import java.util.Locale;
import tidewell.scenario.Event;

/** One pool's power and targets, with all that is known about them. */
record Judged(String pool, PowerTrace power, PoolScore score, AlarmScore alarms, List<Outcome> targets) {
    /**
     * @param noticeOwed revision 0 did not allocate it
     * @param inFault it was due between a fault's start and 10 s after its end
     * @param suspects the events that could be behind it, if it was missed, with the likeliest first
     */
    record Outcome(
            Offered offered,
            PoolScore.Verdict verdict,
            boolean noticeOwed,
            boolean inFault,
            double latencyMillis,
            List<Event> suspects) {
        boolean delivered() {
            return verdict.delivered(offered.accepted());
        }

        boolean silentMiss() {
            return verdict.silentMiss(offered.accepted(), offered.warned());
        }

        String whyMissed() {
            if (!offered.accepted()) {
                return "not accepted";
            }
            if (verdict.reached()) {
                return String.format(
                        Locale.ROOT, "reached, but power left the corridor at %.1f s", verdict.leftSeconds());
            }
            double deadlineSeconds = verdict.target().atSeconds() + offered.allowedMicros() / 1e6;
            return (verdict.impossible()
                            ? "beyond what the fleet could do"
                            : String.format(Locale.ROOT, "not reached by %.1f s", deadlineSeconds))
                    + (silentMiss() ? ", with no notice in time" : "");
        }
    }

    List<Outcome> scored() {
        return targets.stream().filter(target -> target.verdict.scored()).toList();
    }
}
