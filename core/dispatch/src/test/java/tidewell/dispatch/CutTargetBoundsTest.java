package tidewell.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tidewell.planner.model.Outlook;
import tidewell.planner.model.ShortfallSize;
import tidewell.protocol.log.Notice;

/** Power that comes down from beyond the award has been nearer to the target than the award is. */
class CutTargetBoundsTest {
    @Test
    void itsVerdictsHaveNoBoundsFromThePartThatIsFollowed() {
        var bench = new Bench(Bench.POOL.toBuilder().setLimitToAward(true).build());
        bench.node(0).planner.outlook =
                new Outlook.Unconfirmed(new ShortfallSize(9_000, 0, 20_000, 1), "unsure", false);
        bench.answer(0, 1, 150_000);
        bench.run(4_000);

        assertThat(bench.heard)
                .filteredOn(notice -> notice.getRepeat() <= 1)
                .anyMatch(notice -> notice.getWatts() == 59_000)
                .noneMatch(Notice::hasLeastW);
    }
}
