package tidewell.verification.node;

import java.util.List;
import java.util.stream.Stream;
import tidewell.verification.world.Check;
import tidewell.verification.world.Timeline;
import tools.jackson.databind.JsonNode;

/** Loads and lifts grid limits, and holds each area's true power against those that were confirmed. */
final class GridDesk {
    static final List<String> AREAS = List.of("east", "west");

    private static final int NO_LIMIT = Integer.MAX_VALUE;
    private static final int LOOK_MILLIS = 100;
    private static final int DEADLINE_MILLIS = 4_000;

    /** The longest fence window and hold. No word reaches a silent unit sooner. */
    private static final long REACHES_ALL_MICROS = 13_000_000;

    private final class Side {
        final String area;
        final int sign;
        final String column;
        final Setting<Integer> kw = new Setting<>(NO_LIMIT);
        int overMillis;

        Side(String area, int sign) {
            this.area = area;
            this.sign = sign;
            column = sign > 0 ? "max_up_kw" : "max_down_kw";
        }

        void look() {
            long nowMicros = timeline.nowMicros();
            long mostWatts = 1_000L
                    * kw.between(nowMicros - REACHES_ALL_MICROS, nowMicros).reduce(0, Math::max);
            long watts = sign
                    * town.homes.stream()
                            .filter(home -> home.area().equals(area))
                            .mapToLong(Home::watts)
                            .sum();
            if (mostWatts > 0 && watts > mostWatts * 9 / 10) {
                town.count("looks at an area at its limit");
            }
            overMillis = watts > mostWatts * 103 / 100 ? overMillis + LOOK_MILLIS : 0;
            timeline.require(
                    overMillis <= DEADLINE_MILLIS,
                    Check.WITHIN_LIMITS,
                    "%s has passed its %s of %d for a deadline, and gives %d W",
                    area,
                    column,
                    mostWatts / 1_000,
                    watts);
        }

        void set(Person person, int nextKw) {
            String table = "area,%s\n%s,%s\n".formatted(column, area, nextKw == NO_LIMIT ? "(none)" : nextKw);
            timeline.tell("the limit is " + table.strip().replace("\n", " | "));
            long askedMicros = timeline.nowMicros();
            boolean raises = kw.between(askedMicros, askedMicros).anyMatch(old -> old < nextKw);
            kw.asked(nextKw, askedMicros);
            Person.Result result = person.insist("limits apply " + person.save("limits.csv", table));
            timeline.require(result.done(), Check.FLEET, "a sound limit was refused: %s", result.text());
            kw.confirmed(timeline.nowMicros());
            if (raises) {
                town.raisedLimits(sign).add(new Spell(askedMicros, timeline.nowMicros()));
            }
            town.count(nextKw == 0 ? "grid limits of zero" : "changes of a grid limit");
        }

        void checkListed(JsonNode rows) {
            int listed = rows.valueStream()
                    .filter(row -> row.path("area").asString().equals(area)
                            && row.hasNonNull(column)
                            && !row.hasNonNull("until"))
                    .mapToInt(row -> row.path(column).asInt())
                    .findFirst()
                    .orElse(NO_LIMIT);
            timeline.require(
                    kw.between(timeline.nowMicros(), timeline.nowMicros()).anyMatch(value -> value == listed),
                    Check.FLEET,
                    "%s of %s is not as it was confirmed: %s",
                    column,
                    area,
                    rows);
        }
    }

    private final Town town;
    private final Timeline timeline;

    /** Empty in a seed without limits, which then draws nothing here. */
    private final List<Side> sides;

    GridDesk(Town town) {
        this.town = town;
        timeline = town.timeline;
        sides = AREAS.stream()
                .filter(_ -> timeline.limited)
                .flatMap(area -> Stream.of(new Side(area, 1), new Side(area, -1)))
                .toList();
    }

    void open(Person person) {
        for (Side side : sides) {
            timeline.every(LOOK_MILLIS, side::look);
            side.set(person, anyKw());
        }
    }

    void doAChore(Person person) {
        timeline.anyOf(sides).set(person, anyKw());
    }

    private int anyKw() {
        return timeline.anyOf(List.of(0, 2, 5, 8, 15, NO_LIMIT));
    }

    void forgetSince(long backupMicros) {
        sides.forEach(side -> side.kw.reopen(backupMicros, timeline.nowMicros()));
    }

    /** Checks the listing, and lifts all, so that any small target can be followed. */
    void close(Person person) {
        for (Side side : sides) {
            side.checkListed(person.insist(() -> person.getJson(town.nodes.any(), "/v1/limits"))
                    .path("limits"));
            side.set(person, NO_LIMIT);
        }
    }
}
