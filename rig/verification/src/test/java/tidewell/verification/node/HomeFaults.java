package tidewell.verification.node;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import tidewell.verification.world.Timeline;
import tidewell.verification.world.Weather;

/** Draws faults for units and their lines. */
final class HomeFaults {
    private final Town town;
    private final Timeline timeline;
    private final List<Consumer<Home>> menu = new ArrayList<>();
    private boolean over;

    HomeFaults(Town town) {
        this.town = town;
        timeline = town.timeline;
        List<Consumer<Home>> all = List.of(this::silence, this::delay, this::troubleACloud, this::hangUp, this::trip);
        all.stream().filter(_ -> timeline.chance(0.5)).forEach(menu::add);
        menu.add(timeline.anyOf(all));
        if (timeline.keeping) {
            menu.add(this::killAgent);
        }
    }

    /** Now and then a fault meets a third of the fleet at once. */
    void begin(long gapMillis) {
        timeline.after(timeline.random().nextLong(2 * gapMillis), () -> {
            if (!over) {
                begin(gapMillis);
                Consumer<Home> fault = timeline.anyOf(menu);
                Home first = timeline.anyOf(town.homes);
                boolean many = timeline.chance(0.1);
                town.homes.stream()
                        .filter(home -> home.equals(first) || (many && home.number % 3 == first.number % 3))
                        .forEach(fault);
            }
        });
    }

    void end() {
        over = true;
        town.homes.forEach(home -> home.line.mend());
        town.clouds.values().forEach(cloud -> cloud.line.mend());
        town.homes.forEach(Home::boot);
    }

    /** So that it holds records when something is done to it. */
    void keepFromItsPool(Home home) {
        if (!over && timeline.chance(0.5)) {
            timeline.anyOf(List.<Consumer<Home>>of(this::silence, this::trip)).accept(home);
        }
    }

    private void silence(Home home) {
        silence(home.name, home.line, duration(List.of(home)));
    }

    private void delay(Home home) {
        delay(home.name, home.line, duration(List.of(home)));
    }

    private void troubleACloud(Home home) {
        if (!home.isDirect()) {
            town.count("faults of a cloud");
            Cloud cloud = town.cloud(home.maker(), town.books(home.pool()));
            String name = "the cloud of " + home.maker();
            long millis = duration(town.homes.stream()
                    .filter(each -> each.maker().equals(home.maker()))
                    .toList());
            timeline.anyOf(List.<Runnable>of(
                            () -> silence(name, cloud.line, millis),
                            () -> delay(name, cloud.line, millis),
                            cloud.links::hangUp))
                    .run();
        }
    }

    private void silence(String name, Line line, long millis) {
        int ways = timeline.random().nextInt(3);
        line.heard = ways == 0;
        line.hears = ways == 1;
        mendLater(
                line,
                millis,
                name + List.of(" is deaf", " is unheard", " is cut off").get(ways));
    }

    private void delay(String name, Line line, long millis) {
        long micros = timeline.spread(300_000, 6_000_000);
        line.weather = new Weather(micros, micros + 50_000, 0, 0, 0);
        mendLater(line, millis, name + " is " + micros / 1_000 + " ms away");
    }

    private void mendLater(Line line, long millis, String fault) {
        town.did("bad lines", fault + " for " + millis + " ms");
        timeline.after(millis, line::mend);
    }

    /** Some outlast a split, or a backup and a restore. */
    private long duration(List<Home> struck) {
        long millis = timeline.chance(0.15) ? timeline.spread(30_000, 200_000) : timeline.spread(100, 30_000);
        struck.forEach(
                home -> home.troubles.add(new Spell(timeline.nowMicros(), timeline.nowMicros() + millis * 1_000)));
        return millis;
    }

    private void hangUp(Home home) {
        town.did("units that hung up", home.name + " hangs up");
        home.hangUp();
    }

    private void killAgent(Home home) {
        town.did("agents that died", "the agent of " + home.name + " dies");
        home.loseAgent();
        timeline.after(duration(List.of(home)), home::boot);
    }

    private void trip(Home home) {
        town.did("trips", home.name + " trips");
        home.trip();
        timeline.after(duration(List.of(home)), home::boot);
    }
}
