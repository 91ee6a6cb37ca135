package tidewell.simulator.live;

import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.locks.LockSupport;
import tidewell.common.Address;
import tidewell.common.InputException;
import tidewell.scenario.Scenario;
import tidewell.scenario.SimulatorRun;

/** Runs a fleet against the wall clock, and obeys the lines that a drill sends it. */
final class Simulation {
    static final String READY = "ready";

    private static final long SECOND_MICROS = 1_000_000;
    /** Reports wait at most this long for the loop. Commands do not: they are handled at their own simulated time. */
    private static final long PAUSE_NANOS = 5_000_000;

    /**
     * A fleet that is behind catches up in steps, and sends after each. In one leap its reports would overflow the
     * sockets unsent, and the records that pile up without receipts would put it further behind for good.
     */
    private static final long MAX_STEP_MICROS = 50_000;

    private static final long CHECK_MICROS = 100_000;
    private static final long WARN_EVERY_MICROS = 10 * SECOND_MICROS;
    /** A minute for the pools to come to rest, and one for the last receipts. */
    private static final long MAX_DRAIN_MICROS = 120 * SECOND_MICROS;

    private static final long NEVER = Long.MAX_VALUE;

    interface Voice {
        /** {@code round} tells a word's repeats apart. */
        void reached(String word, int round);

        void warn(String line);
    }

    private final Scenario scenario;
    private final Links links;
    private final Voice voice;

    private boolean ready;
    private boolean alone;
    private boolean finished;
    private int finishesOrdered;
    private boolean draining;
    private boolean stopped;
    private long zeroMicros = NEVER;
    private long finishAtMicros = NEVER;
    private long stopByMicros = NEVER;
    private long checkAtMicros;
    private long warnAtMicros;
    private long recentLagMillis;
    private long worstLagMillis;
    private final BusyCores busy = new BusyCores();

    Simulation(Scenario scenario, Links links, Voice voice) {
        this.scenario = scenario;
        this.links = links;
        this.voice = voice;
    }

    /** Starts, finishes and stops by itself, at the times that a drill would choose. */
    void runAlone(long zeroMicros) {
        start(zeroMicros);
        alone = true;
        finishAtMicros = zeroMicros + Math.round(scenario.lastDeadlineSeconds() * SECOND_MICROS);
        stopByMicros = finishAtMicros + MAX_DRAIN_MICROS;
    }

    void obey(String line) {
        String[] words = line.strip().split("\\s+", -1);
        try {
            switch (words[0] + "/" + (words.length - 1)) {
                case "start/1" -> start(Long.parseLong(words[1]));
                case "run/1" -> runAlone(Long.parseLong(words[1]));
                case "cut/1" -> links.cut(Address.parse(words[1]));
                case "mend/1" -> links.mend(Address.parse(words[1]));
                case "finish/0" -> orderFinish();
                case "stop/0" -> stop();
                case "/0" -> {}
                default ->
                    throw new InputException(
                            "Use start WALL_US, run WALL_US, cut HOST:PORT, mend HOST:PORT, finish or stop.");
            }
        } catch (InputException | NumberFormatException problem) {
            voice.warn("ignored the line '" + line + "'. " + problem.getMessage());
        }
    }

    void stop() {
        stopped = true;
    }

    /** Whoever was steering has gone, so it stops unless it knows when to. */
    void inputEnded() {
        stopped |= !alone;
    }

    /** Empty if the scenario never started. */
    OptionalLong zeroMicros() {
        return zeroMicros == NEVER ? OptionalLong.empty() : OptionalLong.of(zeroMicros);
    }

    /** From time 0 until the events ended. */
    long worstLagMillis() {
        return worstLagMillis;
    }

    /** Of the whole process. */
    double busyCores() {
        return busy.mean();
    }

    long recordsWithoutReceipt() {
        return links.fleet.recordsWithoutReceipt();
    }

    void run() {
        long fleetMicros = FleetQueue.nowMicros();
        warnAtMicros = fleetMicros + WARN_EVERY_MICROS;
        while (!stopped) {
            // The clock is read first, so that the fleet never passes the arrival of a message that it has not seen.
            long nowMicros = FleetQueue.nowMicros();
            links.queue.runWaiting();
            noteLag(fleetMicros, nowMicros);
            fleetMicros = Math.min(nowMicros, fleetMicros + MAX_STEP_MICROS);
            links.fleet.advanceTo(fleetMicros);
            links.tick(nowMicros);
            if (fleetMicros >= finishAtMicros) {
                finish();
            }
            if (nowMicros >= checkAtMicros) {
                checkAtMicros = nowMicros + CHECK_MICROS;
                checkProgress(nowMicros);
                warn(nowMicros);
                double seconds = (double) (nowMicros - zeroMicros) / SECOND_MICROS;
                if (seconds >= scenario.warmSeconds() && seconds <= scenario.lastTargetSeconds()) {
                    busy.read(nowMicros);
                }
            }
            if (fleetMicros == nowMicros) {
                LockSupport.parkNanos(PAUSE_NANOS);
            }
        }
        // However late it is, the history has every command that arrived, and power to the end.
        links.fleet.advanceTo(FleetQueue.nowMicros());
        links.fleet.flushHistory();
    }

    private void noteLag(long fleetMicros, long nowMicros) {
        if (nowMicros > zeroMicros) {
            long lagMillis = (nowMicros - fleetMicros) / 1000;
            recentLagMillis = Math.max(recentLagMillis, lagMillis);
            worstLagMillis = finished ? worstLagMillis : Math.max(worstLagMillis, lagMillis);
        }
    }

    void start(long atMicros) {
        if (zeroMicros != NEVER) {
            throw new InputException("The scenario has already started.");
        }
        zeroMicros = atMicros;
        links.fleet.schedule(scenario.unitEvents(), zeroMicros);
    }

    /** A fleet that is behind suffers its events until this moment all the same. */
    private void orderFinish() {
        finishAtMicros = Math.min(finishAtMicros, FleetQueue.nowMicros());
        finishesOrdered++;
    }

    private void finish() {
        links.fleet.finish();
        finishAtMicros = NEVER;
        finished = true;
        draining = true;
    }

    private void checkProgress(long nowMicros) {
        if (!ready && links.lack().isEmpty()) {
            ready = true;
            voice.reached(READY, 0);
        }
        if (draining && finishAtMicros == NEVER && links.fleet.drained()) {
            draining = false;
            voice.reached("drained", finishesOrdered);
        }
        stopped |= (alone && finished && !draining) || nowMicros >= stopByMicros;
    }

    private void warn(long nowMicros) {
        if (nowMicros < warnAtMicros) {
            return;
        }
        warnAtMicros = nowMicros + WARN_EVERY_MICROS;
        Optional<String> lack = ready ? Optional.empty() : links.lack();
        lack.ifPresent(what -> voice.warn("waiting: " + what));
        if (recentLagMillis > SimulatorRun.NOTABLE_LAG_MILLIS) {
            voice.warn("fell " + recentLagMillis
                    + " ms behind the clock, so reports left late. Use more threads or parts, or a quieter machine.");
        }
        recentLagMillis = 0;
    }
}
