package tidewell.iec104;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** Shows one master its pools' points: their changes, and all of them when it asks. */
final class Monitor {
    private static final int STATION_INTERROGATION = 20;

    private record Key(int commonAddress, String pool) {
        static Key of(Outstation station) {
            return new Key(station.commonAddress(), station.pool().name());
        }
    }

    /** What is shown of one pool at one common address. */
    private static final class View {
        final Image image;
        Outstation station;
        CompletableFuture<?> read = CompletableFuture.completedFuture(true);
        boolean published;

        View(Outstation station) {
            this.station = station;
            image = new Image(station.commonAddress());
        }
    }

    private final Session.Means means;
    private final Link link;
    private final Map<Key, View> views = new LinkedHashMap<>();

    /** Those that wait for their answer, by common address. */
    private final Map<Integer, Asdu> interrogations = new HashMap<>();

    Monitor(Session.Means means, Link link) {
        this.means = means;
        this.link = link;
    }

    /** Data transfer has stopped. When it starts again, every point is sent anew. */
    void forget() {
        views.clear();
        interrogations.clear();
    }

    void refresh(List<Outstation> stations) {
        retireAllBut(stations);
        for (Outstation station : stations) {
            View view = view(station);
            // Publishing comes first too, so that values turn invalid on time while a read hangs.
            if (view.published) {
                publish(view);
            }
            var _ = read(view);
        }
    }

    /** Gives a master that is slow with test frames something else to answer. */
    void offerProof() {
        if (link.needsFrameForProof()) {
            views.values().stream()
                    .flatMap(view -> view.image.repeatOne().stream())
                    .findFirst()
                    .ifPresent(link::send);
        }
    }

    /** A read that is under way may have looked too early, so another follows it. */
    void readAgain(String pool) {
        views.values().stream()
                .filter(view -> view.station.pool().name().equals(pool))
                .forEach(view -> means.whenDone(view.read, _ -> {
                    var _ = read(view);
                }));
    }

    /** The values at an address that a pool has left would otherwise stand still, and look good. */
    void retireAllBut(List<Outstation> stations) {
        var left = new HashSet<>(views.keySet());
        stations.forEach(station -> left.remove(Key.of(station)));
        left.forEach(key -> Objects.requireNonNull(views.remove(key))
                .image
                .retire(means.wall())
                .forEach(link::send));
    }

    /** {@code stations} are all those at the command's common address. */
    void interrogate(Asdu command, List<Outstation> stations) {
        int group = command.elements(1).get();
        if (command.plainCause() == Asdu.DEACTIVATION) {
            // The frames of the answer leave together, so there is never a rest to call off.
            link.send(command.refused(Asdu.DEACTIVATION_CONFIRMATION));
        } else if (group != STATION_INTERROGATION
                || interrogations.putIfAbsent(command.commonAddress(), command) != null) {
            link.send(command.refused(Asdu.CONFIRMATION));
        } else {
            link.send(command.mirrored(Asdu.CONFIRMATION));
            List<View> asked = stations.stream().map(this::view).toList();
            var reads = asked.stream().map(this::read).toArray(CompletableFuture<?>[]::new);
            means.whenDone(CompletableFuture.allOf(reads), _ -> answer(command, asked));
        }
    }

    /** Changes go first, since the answer has no time tags and must not take the place of an event. */
    private void answer(Asdu interrogation, List<View> asked) {
        if (interrogations.remove(interrogation.commonAddress(), interrogation)) {
            for (View view : asked) {
                if (isCurrent(view)) {
                    publish(view);
                    view.image.all(interrogation.originator()).forEach(link::send);
                }
            }
            link.send(interrogation.mirrored(Asdu.TERMINATION));
        }
    }

    private View view(Outstation station) {
        View view = views.computeIfAbsent(Key.of(station), _ -> new View(station));
        view.station = station;
        return view;
    }

    /** A view has one read under way at most. */
    private CompletableFuture<?> read(View view) {
        if (view.read.isDone()) {
            view.read = means.plant()
                    .read(view.station.pool().name())
                    .thenAcceptAsync(
                            feed -> feed.ifPresent(newer ->
                                    view.image.update(newer, means.clock().nowMillis())),
                            means.loop());
            means.whenDone(view.read, _ -> publish(view));
        }
        return view.read;
    }

    /** A read may end after its pool has left the address to another. */
    private void publish(View view) {
        if (isCurrent(view)) {
            view.published = true;
            view.image
                    .changes(view.station, means.clock().nowMillis(), means.wall())
                    .forEach(link::send);
        }
    }

    private boolean isCurrent(View view) {
        return view.equals(views.get(Key.of(view.station)));
    }
}
