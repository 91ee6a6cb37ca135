package tidewell.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tidewell.planner.model.Outlook;

/** The size of the doubt about a target whose first setpoints leave 5 kW out. */
class UnallocatedTargetTest {
    private final Bench bench = new Bench();

    @Test
    void inASoundPoolItIsWhatTheyLeaveOut() {
        assertThat(wattsToldOfTheNextTarget(ScriptedPlanner.ON_TRACK)).isEqualTo(5_000);
    }

    @Test
    void aTargetThatIsNeverOnTrackGetsNoMarkBeforeItsAlarm() {
        bench.node(0).planner.outlook = new Outlook.Open();
        bench.node(0).planner.heldWatts = 5_000;
        bench.answer(0, 1, 50_000);
        bench.run(3_800);

        assertThat(bench.heard).isNotEmpty().noneMatch(notice -> notice.getAwaitingMeters());
        assertThat(bench.heard.getFirst().getWatts())
                .as("all of it, since nothing is known")
                .isEqualTo(50_000);
    }

    @Test
    void aSmallerDoubtOfItsOwnHidesNoPartOfIt() {
        bench.node(0).planner.outlook = new Outlook.Open();
        bench.node(0).planner.heldWatts = 5_000;
        bench.answer(0, 1, 50_000);
        bench.run(3_000);
        bench.node(0).planner.outlook = new Outlook.Unconfirmed(2_000, "wide bounds");
        bench.run(800);

        assertThat(bench.heard).extracting(notice -> notice.getWatts()).contains(5_000L);
    }

    @Test
    void inAPoolThatLacksMoreItIsThatLack() {
        bench.node(0).planner.outlook = new Outlook.Shortfall(20_000, "not following");
        bench.answer(0, 1, 50_000);
        bench.run(2_000);
        bench.node(0).planner.lapse = bench.node(0).planner.outlook;

        assertThat(wattsToldOfTheNextTarget(new Outlook.Open())).isEqualTo(20_000);
    }

    private long wattsToldOfTheNextTarget(Outlook own) {
        bench.heard.clear();
        bench.node(0).planner.outlook = own;
        bench.node(0).planner.heldWatts = 5_000;
        bench.answer(0, 2, 50_000);
        bench.run(200);
        assertThat(bench.heard)
                .singleElement()
                .matches(notice -> notice.getCause().contains("do not sum"));
        return bench.heard.getFirst().getWatts();
    }
}
