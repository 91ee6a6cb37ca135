package tidewell.simulator;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.DoubleSupplier;
import java.util.function.UnaryOperator;
import tidewell.protocol.unit.Command;
import tidewell.scenario.Event;
import tidewell.scenario.UnitFault;

/** Starts and ends a scenario's unit events, and the random silences. */
final class Faults {
    private static final UnitFault SILENCE = new UnitFault.Silence(UnitFault.Direction.BOTH);
    /** An agent that has yet to see a trip gives the limits from before. */
    private static final UnitFault UNSEEN = new UnitFault.Freeze();

    private static final long REPLAY_WINDOW_MICROS = 2 * Timeline.SECOND;
    private static final double SECONDS_PER_HOUR = 3600;
    /** Far beyond any scenario, and small enough to add to a time. */
    private static final double FOR_EVER_SECONDS = 1e10;

    private record Taped(Site site, History.Arrival arrival, Command command) {}

    /** The commands that a replay will need. */
    private record Tape(Event.OnUnits event, long untilMicros, List<Taped> commands) {}

    private final Timeline timeline;
    private final List<Site> sites;
    private final Collection<Client> clients;
    private final List<Tape> tapes = new ArrayList<>();
    private boolean finished;

    Faults(Timeline timeline, List<Site> sites, Collection<Client> clients) {
        this.timeline = timeline;
        this.sites = sites;
        this.clients = clients;
    }

    void schedule(List<Event.OnUnits> events, long zeroMicros) {
        at(zeroMicros, () -> sites.forEach(this::dropAtRandom));
        for (Event.OnUnits event : events) {
            long startMicros = later(zeroMicros, event.atSeconds());
            long endMicros = later(startMicros, event.forSeconds());
            switch (event.fault()) {
                case UnitFault.Drain drain -> at(startMicros, () -> hit(event).forEach(site -> drain(site, drain)));
                case UnitFault.Replay replay -> tape(event, startMicros, replay);
                case UnitFault.Flap flap ->
                    at(startMicros, () -> hit(event).forEach(site -> flap(site, flap, endMicros)));
                case UnitFault.InverterTrip trip -> {
                    long seenMicros = Math.min(later(startMicros, trip.seenAfterSeconds()), endMicros);
                    at(startMicros, () -> hit(event).forEach(Site::lookForLoss));
                    during(event, UNSEEN, startMicros, seenMicros);
                    during(event, trip, startMicros, endMicros);
                    at(seenMicros, () -> hit(event).forEach(Site::lookForLoss));
                }
                default -> during(event, event.fault(), startMicros, endMicros);
            }
        }
    }

    private void during(Event.OnUnits event, UnitFault fault, long startMicros, long endMicros) {
        at(startMicros, () -> change(event, condition -> condition.with(fault)));
        at(endMicros, () -> change(event, condition -> condition.without(fault)));
    }

    void sent(Site site, History.Arrival arrival, Command command) {
        for (int i = 0; i < tapes.size(); i++) {
            Tape tape = tapes.get(i);
            long earlyMicros = tape.untilMicros - arrival.arrivedMicros();
            if (earlyMicros >= 0
                    && earlyMicros <= REPLAY_WINDOW_MICROS
                    && tape.event.units().matches(site.unit.nameplate())) {
                tape.commands.add(new Taped(site, arrival, command));
            }
        }
    }

    void finish() {
        finished = true;
        tapes.clear();
        sites.forEach(site -> site.suffer(Condition.HEALTHY));
        clients.forEach(client -> client.suffer(Condition.HEALTHY));
    }

    private List<Site> hit(Event.OnUnits event) {
        return sites.stream()
                .filter(site -> event.units().matches(site.unit.nameplate()))
                .toList();
    }

    private void change(Event.OnUnits event, UnaryOperator<Condition> change) {
        hit(event).forEach(site -> change(site, change));
        if (event.isCloudOutage()) {
            clients.stream()
                    .filter(client -> client.isCloud() && event.units().makers().contains(client.name()))
                    .forEach(cloud -> cloud.suffer(change.apply(cloud.condition())));
        }
    }

    private static void change(Site site, UnaryOperator<Condition> change) {
        site.suffer(change.apply(site.condition()));
        if (!site.client.isCloud()) {
            site.client.suffer(site.condition());
        }
    }

    private static void drain(Site site, UnitFault.Drain drain) {
        site.catchUp();
        site.battery.setCharge(drain.toPct());
    }

    private void tape(Event.OnUnits event, long playMicros, UnitFault.Replay replay) {
        var tape = new Tape(event, playMicros - Timeline.micros(replay.ageSeconds()), new ArrayList<>());
        tapes.add(tape);
        at(playMicros, () -> {
            tapes.remove(tape);
            tape.commands.forEach(taped -> taped.site.replay(taped.arrival, taped.command));
        });
    }

    /** Down for half of each period, and out of step with the other units. */
    private void flap(Site site, UnitFault.Flap flap, long endMicros) {
        DoubleSupplier half = () -> flap.everySeconds() / 2;
        alternate(site, site.random().nextDouble(flap.everySeconds()), half, half, endMicros);
    }

    private void dropAtRandom(Site site) {
        if (site.unit.dropsPerHour() > 0) {
            double gapSeconds = SECONDS_PER_HOUR / site.unit.dropsPerHour();
            double dropSeconds = site.unit.dropSeconds();
            DoubleSupplier gap = () -> gapSeconds * site.random().nextExponential();
            // As in a fleet that has been running for a while, some units start in the middle of a silence.
            boolean silentNow = site.random().nextDouble(gapSeconds + dropSeconds) < dropSeconds;
            DoubleSupplier drop = () -> dropSeconds * site.random().nextExponential();
            alternate(site, silentNow ? 0 : gap.getAsDouble(), drop, gap, Long.MAX_VALUE);
        }
    }

    private void alternate(Site site, double firstSeconds, DoubleSupplier silent, DoubleSupplier up, long endMicros) {
        long startMicros = later(timeline.nowMicros(), firstSeconds);
        if (startMicros >= endMicros) {
            return;
        }
        at(startMicros, () -> {
            change(site, condition -> condition.with(SILENCE));
            at(Math.min(later(startMicros, silent.getAsDouble()), endMicros), () -> {
                change(site, condition -> condition.without(SILENCE));
                alternate(site, up.getAsDouble(), silent, up, endMicros);
            });
        });
    }

    private void at(long micros, Runnable action) {
        timeline.at(micros, () -> {
            if (!finished) {
                action.run();
            }
        });
    }

    private static long later(long micros, double seconds) {
        return micros + Timeline.micros(Math.min(seconds, FOR_EVER_SECONDS));
    }
}
