package tidewell.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tidewell.planner.estimate.TrackedUnit;
import tidewell.planner.model.Figures;
import tidewell.protocol.Pools;
import tidewell.protocol.ReportRow;
import tidewell.protocol.log.Unit;
import tidewell.protocol.unit.Report;

/** No known report makes a planner throw, so these take a part out of what it keeps of a unit. */
class OwnBugTest {
    private final List<RuntimeException> bugs = new ArrayList<>();

    @Test
    void aPlannerOfATestOrTheLabThrowsIt() {
        assertThatThrownBy(() -> readWithABug(Planner.create())).hasRootCauseInstanceOf(NullPointerException.class);
    }

    @Test
    void aNodesPassesItOnAndSetsTheUnitAsideWithoutBlamingIt() throws ReflectiveOperationException {
        Figures figures = readWithABug(Planner.createEnduring(new KindExchange(), bugs::add));

        assertThat(bugs).singleElement().asString().contains("a report of home-7");
        assertThat(figures.makers().getFirst().setAside()).isOne();
        assertThat(figures.suspects()).noneMatch(each -> each.trouble() == Figures.Trouble.REPORTS_WRONG);
    }

    @Test
    void soDoesThePlannerOfItsTrial() throws ReflectiveOperationException {
        readWithABug(Planner.createEnduring(new KindExchange(), bugs::add).forTrial());

        assertThat(bugs).hasSize(1);
    }

    private static Figures readWithABug(Planner planner) throws ReflectiveOperationException {
        var unit = Unit.newBuilder().setName("home-7").setMaker("m").setCapacityWh(10_000);
        planner.enrol(
                Pools.defaults("p", 2_000),
                List.of(unit.setDischargeW(5_000).setChargeW(5_000).build()));
        var units = (List<?>) opened(PredictivePlanner.class, "units")
                .get(opened(MixedPlanner.class, "quick").get(planner));
        opened(TrackedUnit.class, "identity").set(units.getFirst(), null);
        for (int millis = 0; millis <= 2_000; millis += 500) {
            var report = Report.newBuilder().setBootId(1).setClockMs(millis).setDeliveredW(0);
            planner.heard(ReportRow.of(report.setEpoch(millis == 0 ? 1 : 0).build()), millis);
        }
        return planner.figures(2_100);
    }

    private static Field opened(Class<?> owner, String name) throws NoSuchFieldException {
        Field field = owner.getDeclaredField(name);
        field.setAccessible(true);
        return field;
    }
}
