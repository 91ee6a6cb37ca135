package tidewell.verification.node;

import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import tidewell.verification.machine.Computer;
import tidewell.verification.machine.Network;
import tidewell.verification.machine.Program;
import tidewell.verification.world.Timeline;

/** What all the parts of one run share. */
final class Town {
    /** Longer than a silent replica keeps its vote. */
    private static final long CALM_AFTER_MICROS = 40_000_000;

    final Timeline timeline;
    final Network network;
    final Path folder;
    final Nodes nodes;
    final Map<String, Books> pools = new TreeMap<>();
    final List<Home> homes = new ArrayList<>();
    /** When nodes had faults, or may have had. */
    final List<Spell> troubles = new ArrayList<>();

    /** By how much a clock was set wrong, by when that was. Both are in microseconds. */
    final Map<Long, Long> clockSteps = new TreeMap<>();

    /** From when the desk asked for a grid limit to be raised until that was confirmed, by its direction. */
    private final Map<Integer, List<Spell>> raisedLimits = Map.of(1, new ArrayList<>(), -1, new ArrayList<>());

    final Map<String, Cloud> clouds = new TreeMap<>();
    final int makersWithClouds;
    final int makersWithLateMeters;
    final Map<String, Long> counts = new TreeMap<>();

    /** Pools take their settings from a market, awards come as bids, and each record is exported. */
    boolean inMarkets;

    /** Those on which the cluster has run. */
    final List<LocalDate> days = new ArrayList<>(List.of(LocalDate.parse("2027-03-01")));

    Runnable onCommand = () -> {};

    Town(long seed, Path folder) {
        this.folder = folder;
        timeline = new Timeline(seed);
        network = new Network(timeline);
        makersWithClouds = timeline.random().nextInt(Home.MAKERS + 1);
        makersWithLateMeters = timeline.anyOf(List.of(0, 0, 0, 0, 1, 2));
        timeline.tell(makersWithLateMeters + " makers have late meters");
        nodes = new Nodes(network, folder, timeline.anyOf(List.of(3, 3, 4, 5)));
    }

    /** On a user's computer, which has no faults. */
    Program program(String name) {
        return new Program(new Computer(network, -1, name, folder.resolve(name)));
    }

    Books books(String pool) {
        return Objects.requireNonNull(pools.get(pool));
    }

    Home home(String name) {
        return homes.get(Integer.parseInt(name.substring(1)));
    }

    Cloud cloud(String maker, Books books) {
        return clouds.computeIfAbsent(maker + " for " + books.name, _ -> new Cloud(this, maker, books));
    }

    List<Spell> raisedLimits(long towardWatts) {
        return Objects.requireNonNull(raisedLimits.get(towardWatts > 0 ? 1 : -1));
    }

    String anyPool() {
        return timeline.anyOf(List.copyOf(pools.keySet()));
    }

    /** No node has had a fault then, or for a good while before. */
    boolean wasCalm(long fromMicros, long toMicros) {
        return troubles.stream().noneMatch(spell -> spell.meets(fromMicros - CALM_AFTER_MICROS, toMicros));
    }

    void count(String what) {
        counts.merge(what, 1L, Long::sum);
    }

    void did(String kind, String line) {
        count(kind);
        timeline.tell(line);
    }
}
