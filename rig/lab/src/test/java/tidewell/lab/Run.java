package tidewell.lab;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tidewell.checker.PoolScore;
import tidewell.planner.model.Figures;
import tidewell.protocol.log.PoolSettings;
import tidewell.scenario.Event;
import tidewell.scenario.Recipe;

/** A trial of one small pool, for 40 s near full activation. */
record Run(PoolCase pool, Node coordinator, Recording recording, PoolScore score) {
    static Recipe recipe(String events) {
        return Recipe.parse("{units: 1000, pools: 1, duration_s: 40, activations: [{from_s: 0, to_s: 40, level: 0.9}], "
                + "events: [" + events + "]}");
    }

    static Run of(String events) {
        return of(recipe(events), Contender.TIDEWELL);
    }

    static Run of(Recipe recipe, Contender contender) {
        PoolCase pool = PoolCase.of(recipe.generate(), 0).getFirst();
        return of(pool, pool.settings(), contender);
    }

    static Run of(PoolCase pool, PoolSettings settings, Contender contender) {
        var trial = new Trial(pool, settings, contender::create);
        Recording recording = trial.runPastTheLastTarget(settings.getDeadlineMs() + 200);
        return new Run(pool, trial.coordinator(), recording, pool.judge(recording));
    }

    ScoreTally tally() {
        var tally = new ScoreTally();
        tally.add(pool, recording, score);
        return tally;
    }

    Figures figuresAtTheEnd() {
        return coordinator.planner.figures(coordinator.nowMillis());
    }

    /** The setpoints that the units of the first event were sent from a time on, or had kept alive. */
    List<Integer> setpointsOfHitUnits(double fromSeconds) {
        var hit = pool.events(Event.OnUnits.class).getFirst().units();
        return recording.revisions.stream()
                .filter(revision -> revision.atMillis() >= fromSeconds * 1000)
                .map(revision -> revision.allocation().getSetpoints())
                .flatMap(sent -> Stream.of(sent, sent.getKeepAlives()))
                .flatMap(sent -> IntStream.range(0, sent.getSlotsCount())
                        .filter(row ->
                                hit.matches(pool.units().get(sent.getSlots(row)).nameplate()))
                        .mapToObj(sent::getWatts))
                .toList();
    }

    /** What those units were asked for each second from a time on, as a share of what they were asked before. */
    double loadLeft(double eventSeconds, double fromSeconds) {
        double endSeconds = recording.samples.getLast().micros() / 1e6;
        double before = (asked(eventSeconds - 5) - asked(eventSeconds)) / 5;
        return asked(fromSeconds) / (endSeconds - fromSeconds) / before;
    }

    private double asked(double fromSeconds) {
        return setpointsOfHitUnits(fromSeconds).stream().mapToDouble(Math::abs).sum();
    }
}
