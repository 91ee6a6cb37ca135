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
        List<Consumer<Home>> all = List.of(this::silence, this::delay, this::hangUp, this::trip);
        all.stream().filter(_ -> timeline.chance(0.5)).forEach(menu::add);
        menu.add(timeline.anyOf(all));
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
        town.homes.forEach(HomeFaults::mendLine);
        town.homes.forEach(Home::boot);
    }

    /** So that it holds records when something is done to it. */
    void keepFromItsPool(Home home) {
        if (!over && timeline.chance(0.5)) {
            timeline.anyOf(List.<Consumer<Home>>of(this::silence, this::trip)).accept(home);
        }
    }

    private void silence(Home home) {
        int ways = timeline.random().nextInt(3);
        home.heard = ways == 0;
        home.hears = ways == 1;
        mendLater(home, List.of(" is deaf", " is unheard", " is cut off").get(ways));
    }

    private void delay(Home home) {
        long micros = timeline.spread(300_000, 6_000_000);
        home.line = new Weather(micros, micros + 50_000, 0, 0, 0);
        mendLater(home, " is " + micros / 1_000 + " ms away");
    }

    private void mendLater(Home home, String fault) {
        long millis = timeline.spread(300, 40_000);
        town.did("bad lines", home.name + fault + " for " + millis + " ms");
        timeline.after(millis, () -> mendLine(home));
    }

    private void hangUp(Home home) {
        town.did("units that hung up", home.name + " hangs up");
        home.hangUp();
    }

    private void trip(Home home) {
        town.did("trips", home.name + " trips");
        home.trip();
        timeline.after(timeline.spread(1, 30_000), home::boot);
    }

    private static void mendLine(Home home) {
        home.line = Home.USUAL_LINE;
        home.heard = true;
        home.hears = true;
    }
}
