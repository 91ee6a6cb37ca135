package tidewell.verification.node;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import tidewell.verification.machine.Computer;
import tidewell.verification.machine.Drive;
import tidewell.verification.machine.Network;
import tidewell.verification.world.Timeline;
import tidewell.verification.world.Weather;

/**
 * Draws faults for computers, disks and the network between them. They overlap freely, within the promises' own limits:
 * only one node at a time has lost state and not yet caught up, and only one has a wrong clock.
 */
final class Faults {
    private static final int NOBODY = -1;
    private static final long LONGEST_MILLIS = 20_000;
    /** Longer than the three minutes after which a node's replicas are copied. */
    private static final long DEAD_MILLIS = 200_000;

    private static final long WHOLE_FOR_MICROS = 3_000_000;

    private final Town town;
    private final Timeline timeline;
    private final Network network;
    private final Nodes nodes;
    private final List<IntConsumer> menu = new ArrayList<>();
    private final List<Runnable> undone = new ArrayList<>();
    private final Map<Integer, List<Map<Path, ByteString>>> images = new HashMap<>();
    /** Disks of the cluster from before it was restored. */
    private final Map<Integer, Map<Path, ByteString>> relics = new HashMap<>();

    private int forgetful = NOBODY;
    private long unwholeMicros;
    private int away = NOBODY;
    private int stranger = NOBODY;
    private int lost = NOBODY;
    private long lostMicros;
    private long overloadEndsMicros;
    private boolean clockIsWrong;
    private boolean mayForget;
    private int spell;

    /** Each run draws from its own part of the menu, so that rare mixes get whole runs to themselves. */
    Faults(Town town) {
        this.town = town;
        timeline = town.timeline;
        network = town.network;
        nodes = town.nodes;
        List<IntConsumer> all = List.of(
                this::kill,
                this::blackout,
                this::pause,
                this::stallALoop,
                this::starve,
                this::partition,
                this::cutOneLink,
                this::storm,
                this::emptyDisk,
                this::oldDisk,
                this::flipByte,
                this::slowDisk,
                this::fullDisk,
                this::stepClock);
        all.stream().filter(_ -> timeline.chance(0.35)).forEach(menu::add);
        menu.add(timeline.anyOf(all));
        menu.addAll(Collections.nCopies(timeline.overloaded ? menu.size() : 0, this::overload));
        if (timeline.cramped) {
            menu.addAll(List.of(this::startWithAWrongClock, this::flap));
        }
        timeline.heedErrors();
        timeline.expect(cause -> Drive.FULL.equals(cause.getMessage()));
        timeline.every(500, this::watchTheForgetful);
    }

    /** Until {@link #end}. Disks are spared while there may be only one copy of something, as in a restore. */
    void begin(long gapMillis, boolean disksToo) {
        mayForget = disksToo;
        next(gapMillis, spell);
        int begunIn = spell;
        // A command's steps are where a fault does most harm, and they take only moments.
        double chance = timeline.anyOf(List.of(0.0, 0.1, 0.4));
        town.onCommand = () -> {
            if (timeline.chance(chance)) {
                timeline.after(timeline.spread(1, 20_000), () -> strike(begunIn));
            }
        };
    }

    private void next(long gapMillis, int begunIn) {
        timeline.after(timeline.random().nextLong(2 * gapMillis), () -> {
            if (spell == begunIn) {
                next(gapMillis, begunIn);
                strike(begunIn);
            }
        });
    }

    private void strike(int begunIn) {
        if (spell == begunIn) {
            int copied = nodes.any();
            images.computeIfAbsent(copied, _ -> new ArrayList<>())
                    .add(nodes.computer(copied).drive.image());
            town.troubles.add(new Spell(timeline.nowMicros(), timeline.nowMicros() + LONGEST_MILLIS * 1_000));
            timeline.anyOf(menu).accept(nodes.any());
        }
    }

    void end() {
        spell++;
        mayForget = false;
        List.copyOf(undone).forEach(this::undo);
        nodes.ids()
                .forEach(node -> nodes.find(node)
                        .ifPresent(running -> running.program().life.pauseAtStep(0, 0)));
        timeline.tell("the faults end");
    }

    void keepImagesAsRelics() {
        nodes.ids().forEach(node -> relics.put(node, nodes.computer(node).drive.image()));
    }

    /** After a restore, a disk from before it has another history. */
    void forgetImages() {
        images.clear();
        forgetful = NOBODY;
        lost = NOBODY;
    }

    /** Returns how long it stays away. By then the cluster must have copied its replicas, if it has the nodes for that. */
    long killForLong() {
        int node = nodes.any();
        away = node;
        town.count("nodes that stayed dead");
        nodes.cutPower(node);
        forAWhile(DEAD_MILLIS, () -> {
            away = NOBODY;
            nodes.start(node);
        });
        return DEAD_MILLIS;
    }

    /** Its disk is gone with it, so no other may lose anything until {@link #replaced}. */
    boolean loseForGood(int node) {
        if (!mayForget || forgetful != NOBODY || lost != NOBODY || away != NOBODY) {
            return false;
        }
        town.did("nodes lost for good", "node " + node + " is lost for good");
        lost = node;
        lostMicros = timeline.nowMicros();
        // The series is also checked before the node has been replaced.
        town.troubles.add(new Spell(lostMicros, lostMicros));
        nodes.scrap(node);
        return true;
    }

    void replaced() {
        town.troubles.add(new Spell(lostMicros, timeline.nowMicros()));
        lost = NOBODY;
    }

    List<Integer> lostForGood() {
        return lost == NOBODY ? List.of() : List.of(lost);
    }

    private void kill(int node) {
        town.count("kills");
        if (timeline.chance(0.5)) {
            nodes.crash(node);
        } else {
            nodes.cutPower(node);
        }
        restartLater(node);
    }

    private void restartLater(int node) {
        forAWhile(() -> {
            if (node != away) {
                nodes.start(node);
            }
        });
    }

    private void blackout(int unused) {
        town.count("blackouts");
        nodes.ids().forEach(nodes::cutPower);
        nodes.ids().forEach(this::restartLater);
    }

    private void pause(int node) {
        long millis = duration();
        nodes.find(node).ifPresent(running -> {
            town.did("pauses", "node " + node + " is about to pause for " + millis + " ms");
            running.program().life.pauseAtStep(timeline.random().nextInt(1, 400), millis);
        });
    }

    private void stallALoop(int node) {
        town.count("stalled loops");
        nodes.find(node).ifPresent(running -> running.program().stallOneLoop(duration()));
    }

    private void starve(int node) {
        long millis = timeline.spread(20, 400);
        for (int each : timeline.chance(0.3) ? nodes.ids() : List.of(node)) {
            town.did("slow CPUs", "node " + each + " waits up to " + millis + " ms for its CPU");
            Computer computer = nodes.computer(each);
            computer.starve(millis);
            forAWhile("node " + each + " has its CPU", () -> computer.starve(0));
        }
    }

    private void overload(int node) {
        if (timeline.nowMicros() <= overloadEndsMicros) {
            return;
        }
        overloadEndsMicros = timeline.nowMicros() + LONGEST_MILLIS * 1_000;
        long millis = timeline.anyOf(List.of(200, 500, 1_200, 3_050));
        List<Integer> starved = timeline.chance(0.6) ? nodes.ids() : List.of(node);
        for (int each : starved) {
            town.did("overloads", "on node " + each + ", routine work waits for " + millis + " ms");
            Computer computer = nodes.computer(each);
            computer.setBacklog(millis);
            forAWhile(LONGEST_MILLIS, () -> computer.setBacklog(0));
        }
        new SheddingChecker(town).watch(starved, millis);
    }

    private void partition(int node) {
        var side =
                new TreeSet<>(List.of(node, timeline.chance(nodes.ids().size() >= 5 ? 0.8 : 0.2) ? nodes.any() : node));
        var rest = new TreeSet<>(nodes.ids());
        rest.removeAll(side);
        cut(side, rest);
    }

    private void cutOneLink(int node) {
        int other = nodes.any();
        if (other != node) {
            cut(Set.of(node), Set.of(other));
        }
    }

    private void cut(Set<Integer> side, Set<Integer> rest) {
        int ways = timeline.random().nextInt(4);
        String what = "the cut of " + side
                + List.of(" to ", " from ", " and ", " and ").get(ways) + rest;
        town.did("cuts", what + " begins");
        Runnable out = network.cut(ways == 1 ? Set.of() : side, rest);
        Runnable in = network.cut(ways == 0 ? Set.of() : rest, side);
        forAWhile(what + " is mended", () -> {
            out.run();
            in.run();
        });
    }

    private void storm(int unused) {
        Weather weather = timeline.chance(0.5) ? Weather.storm(timeline) : Weather.slow(timeline.spread(20, 1_000));
        town.did("storms", weather.toString());
        network.weather(weather);
        forAWhile("the storm ends", () -> network.weather(Weather.LAN));
    }

    private void emptyDisk(int node) {
        boolean newComputer = timeline.chance(0.5);
        forget(node, newComputer ? "a new computer" : "an empty disk", drive -> {
            drive.replaceWith(Map.of());
            if (newComputer) {
                nodes.replaceComputer(node);
            }
        });
    }

    private void oldDisk(int node) {
        if (relics.containsKey(node) && timeline.chance(0.5)) {
            relic(node, relics.remove(node));
        } else if (images.containsKey(node)) {
            forget(node, "an old disk", drive -> drive.replaceWith(timeline.anyOf(images.get(node))));
        }
    }

    /** A node of the lost cluster comes back, until someone empties it as its status says. */
    private void relic(int node, Map<Path, ByteString> image) {
        forget(node, "a disk from before a restore", drive -> {
            nodes.replaceComputer(node);
            drive.replaceWith(image);
            images.remove(node);
            stranger = node;
            forAWhile(2 * LONGEST_MILLIS, () -> {
                stranger = NOBODY;
                if (nodes.ids().contains(node)) {
                    nodes.cutPower(node);
                    nodes.replaceComputer(node);
                    images.remove(node);
                    nodes.start(node);
                }
            });
        });
    }

    private void flipByte(int node) {
        forget(node, "a flipped byte", drive -> {
            var image = drive.image();
            List<Path> files = image.keySet().stream()
                    .filter(file -> !image.getOrDefault(file, ByteString.EMPTY).isEmpty())
                    .toList();
            if (!files.isEmpty()) {
                Path file = timeline.anyOf(files);
                timeline.tell("it is in " + file);
                timeline.expectError("damaged");
                image.computeIfPresent(file, (_, content) -> {
                    byte[] bytes = content.toByteArray();
                    bytes[timeline.random().nextInt(bytes.length)] ^=
                            (byte) timeline.random().nextInt(1, 256);
                    return ByteString.copyFrom(bytes);
                });
                drive.replaceWith(image);
            }
        });
    }

    private void forget(int node, String what, Consumer<Drive> harm) {
        if (mayForget && lost == NOBODY && stranger == NOBODY && (forgetful == NOBODY || forgetful == node)) {
            forgetful = node;
            unwholeMicros = timeline.nowMicros();
            if (timeline.chance(0.5)) {
                nodes.crash(node);
            }
            nodes.cutPower(node);
            town.did("nodes that got " + what, "node " + node + " gets " + what);
            harm.accept(nodes.computer(node).drive);
            restartLater(node);
        }
    }

    private void watchTheForgetful() {
        if (stranger != NOBODY || (nodes.ids().contains(forgetful) && !nodes.isWhole(forgetful))) {
            unwholeMicros = timeline.nowMicros();
        } else if (timeline.nowMicros() - unwholeMicros > WHOLE_FOR_MICROS) {
            forgetful = NOBODY;
        }
    }

    private void slowDisk(int node) {
        long millis = timeline.spread(20, 1_500);
        for (int each : timeline.chance(0.3) ? nodes.ids() : List.of(node)) {
            town.did("slow disks", "node " + each + " takes " + millis + " ms to sync");
            Drive drive = nodes.computer(each).drive;
            drive.slow(millis);
            forAWhile("node " + each + " syncs quickly", () -> drive.slow(0));
        }
    }

    private void fullDisk(int node) {
        town.did("full disks", "node " + node + " has a full disk");
        Drive drive = nodes.computer(node).drive;
        timeline.expectError(Drive.FULL);
        drive.full(true);
        forAWhile("node " + node + " has room", () -> drive.full(false));
    }

    private void stepClock(int node) {
        if (!clockIsWrong) {
            clockIsWrong = true;

            long millis = timeline.spread(600, 100_000_000) * (timeline.chance(0.5) ? 1 : -1);
            town.did("stepped clocks", "the clock of node " + node + " steps by " + millis + " ms");
            Computer computer = nodes.computer(node);
            computer.setClockError(millis);
            town.clockSteps.put(timeline.nowMicros(), millis * 1_000);
            forAWhile("the clock of node " + node + " is right", () -> {
                computer.setClockError(0);
                clockIsWrong = false;
            });
        }
    }

    /** Users reach it before its peers do. */
    private void startWithAWrongClock(int node) {
        town.count("starts beside a wrong clock");
        nodes.crash(node);
        stepClock(node);
        partition(node);
        if (node != away) {
            nodes.start(node);
        }
    }

    /** It loses the lead and is given it back, again and again, in one process. */
    private void flap(int node) {
        town.count("nodes that flapped");
        int begunIn = spell;
        long gapMillis = timeline.spread(4_000, 15_000);
        for (int turn = 0; turn < 3; turn++) {
            timeline.after(turn * gapMillis, () -> {
                if (spell == begunIn) {
                    partition(node);
                }
            });
        }
    }

    private long duration() {
        return timeline.chance(0.3) ? timeline.spread(1, 1_000) : timeline.spread(1_000, LONGEST_MILLIS);
    }

    private void forAWhile(String ending, Runnable undo) {
        forAWhile(() -> {
            timeline.tell(ending);
            undo.run();
        });
    }

    private void forAWhile(Runnable undo) {
        forAWhile(duration(), undo);
    }

    private void forAWhile(long millis, Runnable undo) {
        undone.add(undo);
        town.troubles.add(new Spell(timeline.nowMicros(), timeline.nowMicros() + millis * 1_000));
        timeline.after(millis, () -> undo(undo));
    }

    private void undo(Runnable undo) {
        if (undone.remove(undo)) {
            undo.run();
        }
    }
}
