package tidewell.replication.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import tidewell.replication.format.Roster;
import tidewell.replication.format.Standing;

/** A group that has lost all its logs gets new founders, and its replicas learn of them one by one. */
class OtherFoundersTest {
    private final RestartRule rule = new RestartRule(3, false, new SplittableRandom(0));

    @Test
    void aReplicaThatHasTheFormerFoundersFoundsNothing() {
        rule.begin(blank(3, 4, 0));
        rule.heard(0, blank(3, 2, 0));
        rule.heard(2, blank(3, 2, 0));

        assertThat(rule.complete()).isFalse();
    }

    @Test
    void theOthersWaitUntilItHasTheNewOnes() {
        rule.begin(blank(3, 2, 0));
        rule.heard(0, blank(3, 2, 0));
        rule.heard(2, blank(3, 4, 2));
        assertThat(rule.waitingFor()).containsExactly(2);

        rule.heard(2, blank(3, 2, 0));
        assertThat(rule.complete()).isTrue();
    }

    private Standing blank(Integer... founders) {
        Roster first = RaftCodec.roster(0, List.of(founders), List.of(founders));
        return RestartRule.standing(0, Position.START, first, first)
                .setNonce(rule.nonce())
                .build();
    }
}
