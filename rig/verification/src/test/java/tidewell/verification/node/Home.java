package tidewell.verification.node;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tidewell.agent.Agent;
import tidewell.verification.machine.Program;
import tidewell.verification.pool.Battery;
import tidewell.verification.pool.Meter;
import tidewell.verification.world.Crystal;
import tidewell.verification.world.Timeline;

/** A battery, the computer beside it, and its line. It serves one pool, and hands in the records that it owes to others. */
final class Home {

    static final int MAKERS = 3;

    /** A clock that counts from boot starts about here every time, so an old deadline looks good to a new boot. */
    private static final long MAX_BOOT_CLOCK_MILLIS = 5_000;

    /** The widest fence, and a battery's dead time. */
    private static final long LATEST_COMMAND_MICROS = 3_500_000;

    final Town town;
    final int number;
    final String name;
    final Battery battery;
    final Map<String, Diary> diaries = new TreeMap<>();
    final Setting<String> owner;
    /** When it or its cloud had a fault, or the desk may have had it out of its present pool. */
    final List<Spell> troubles = new ArrayList<>();

    final Line line = new Line();
    /** From when the desk was told that it is out of service, until the desk next asks for anything else. */
    long idleSinceMicros = Books.NEVER;

    /** The desk has put it in service. It may be all that its pool has. */
    private boolean placed;
    /** It has given no power since then, or since a later restore. */
    private boolean joins;
    /** Until then it may take power up for a cluster that is lost. */
    private long lastOfTheLostMicros;

    private final Timeline timeline;
    private final Program program;
    private final boolean takesNotes;
    private final List<Service> services = new ArrayList<>();
    private @Nullable Books steeredBy;
    private @Nullable Books countedFor;
    private long watts;
    private String pool;

    Home(Town town, String pool) {
        this.town = town;
        this.pool = pool;
        timeline = town.timeline;
        number = town.homes.size();
        name = "u" + number;
        program = town.program(name);
        owner = new Setting<>(name);
        takesNotes = timeline.chance(0.5);
        Meter meter = number % MAKERS < town.makersWithLateMeters ? Meter.late(timeline.random()) : Meter.EXACT;
        battery = new Battery(timeline, meter, number % 3 != 0, this::powerChanged);
        if (timeline.keeping) {
            battery.revertAfter(timeline.anyOf(List.of(0, 12_500, 30_000)));
        }
        town.homes.add(this);
        boot();
        timeline.after(timeline.random().nextInt(Agent.REPORT_PERIOD_MILLIS), () -> {
            timeline.every(Agent.LOOK_PERIOD_MILLIS, () -> services.forEach(Service::tick));
            timeline.every(Agent.REPORT_PERIOD_MILLIS, () -> services.forEach(Service::report));
        });
    }

    String maker() {
        return "m" + number % MAKERS;
    }

    /** Empty if it is in none. */
    String area() {
        return timeline.limited && number % 5 < 4 ? GridDesk.AREAS.get(number % 2) : "";
    }

    long watts() {
        return watts;
    }

    boolean isDirect() {
        return number % MAKERS >= town.makersWithClouds;
    }

    String pool() {
        return pool;
    }

    /** Its maker stops the agent, and starts it for another pool. */
    void serve(String next) {
        if (!next.equals(pool)) {
            timeline.tell(name + " is started for " + next);
            pool = next;
            services.forEach(Service::stop);
            shutDown();
            boot();
        }
    }

    /** Does nothing if it runs. */
    void boot() {
        if (services.isEmpty()) {
            Crystal crystal = Crystal.draw(timeline, timeline.random().nextLong(MAX_BOOT_CLOCK_MILLIS));
            diaries.computeIfAbsent(pool, _ -> new Diary(this, town.books(pool), takesNotes));
            program.call(() -> diaries.forEach((of, diary) -> {
                if (of.equals(pool) || diary.owes()) {
                    services.add(new Service(
                            this,
                            town.books(of),
                            diary,
                            of.equals(pool),
                            () -> crystal.millisAt(timeline.nowMicros())));
                }
            }));
        }
    }

    void trip() {
        shutDown();
        battery.trip();
    }

    /** An inverter with no timer of its own is one with its agent. */
    void loseAgent() {
        shutDown();
        if (battery.revertMillis() == 0) {
            battery.trip();
        }
    }

    void place() {
        placed = true;
        joins = true;
    }

    void dropOut() {
        joins = placed;
        lastOfTheLostMicros = timeline.nowMicros() + LATEST_COMMAND_MICROS;
    }

    void hangUp() {
        services.forEach(Service::hangUp);
    }

    void steeredBy(Books books) {
        steeredBy = books;
    }

    private void shutDown() {
        services.forEach(Service::end);
        services.clear();
    }

    private void powerChanged(long byWatts) {
        if (countedFor != null) {
            countedFor.powerChanged(name, -watts, timeline.nowMicros());
        }
        if (joins && watts == 0 && byWatts != 0 && town.books(pool).equals(steeredBy)) {
            joins = timeline.nowMicros() < lastOfTheLostMicros;
            town.books(pool).joinedMicros.add(timeline.nowMicros());
        }
        watts += byWatts;
        countedFor = steeredBy;
        if (countedFor != null) {
            countedFor.powerChanged(name, watts, timeline.nowMicros());
        }
    }
}
