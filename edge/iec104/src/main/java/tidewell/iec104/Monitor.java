package tidewell.iec104;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Shows one master its pools' points: their changes, and all of them when it asks. */
final class Monitor {
    private static final int STATION_INTERROGATION = 20;

    /** What is shown at one common address. */
    private static final class View {
        final Image image;
        Plant.Pool pool;
        CompletableFuture<?> read = CompletableFuture.completedFuture(true);
        boolean published;

        @Nullable
        Asdu interrogation;

        View(Plant.Pool pool) {
            this.pool = pool;
            image = new Image(pool.commonAddress());
        }
    }

    private final Session.Means means;
    private final Link link;
    private final Map<Integer, View> views = new HashMap<>();

    Monitor(Session.Means means, Link link) {
        this.means = means;
        this.link = link;
    }

    /** Data transfer has stopped. When it starts again, every point is sent anew. */
    void forget() {
        views.clear();
    }

    void refresh(List<Plant.Pool> pools) {
        // The values at an address that a pool has left would otherwise stand still, and look good.
        var left = new HashSet<>(views.keySet());
        pools.forEach(pool -> left.remove(pool.commonAddress()));
        left.forEach(address -> retire(Objects.requireNonNull(views.remove(address))));
        for (Plant.Pool pool : pools) {
            View view = view(pool);
            // Publishing comes first too, so that values turn invalid on time while a read hangs.
            if (view.published) {
                publish(view);
            }
            var _ = read(view);
        }
    }

    void interrogate(Asdu command, Plant.Pool pool) {
        int group = command.elements(1).get();
        View view = view(pool);
        if (command.plainCause() == Asdu.DEACTIVATION) {
            // The answer is two frames, which leave together, so there is never a rest to call off.
            link.send(command.refused(Asdu.DEACTIVATION_CONFIRMATION));
        } else if (group != STATION_INTERROGATION || view.interrogation != null) {
            link.send(command.refused(Asdu.CONFIRMATION));
        } else {
            view.interrogation = command;
            link.send(command.mirrored(Asdu.CONFIRMATION));
            var _ = read(view).thenRun(() -> means.loop().execute(() -> answer(view)));
        }
    }

    /** Changes go first, since the answer has no time tags and must not take the place of an event. */
    private void answer(View view) {
        Asdu interrogation = view.interrogation;
        if (interrogation != null && isCurrent(view)) {
            view.interrogation = null;
            publish(view);
            view.image.all(interrogation.originator()).forEach(link::send);
            link.send(interrogation.mirrored(Asdu.TERMINATION));
        }
    }

    private View view(Plant.Pool pool) {
        View view = views.get(pool.commonAddress());
        if (view == null || !view.pool.name().equals(pool.name())) {
            if (view != null) {
                retire(view);
            }
            view = new View(pool);
            views.put(pool.commonAddress(), view);
        }
        view.pool = pool;
        return view;
    }

    private void retire(View view) {
        view.image.retire(means.wall()).forEach(link::send);
        if (view.interrogation != null) {
            link.send(view.interrogation.mirrored(Asdu.TERMINATION));
        }
    }

    /** A view has one read under way at most. */
    private CompletableFuture<?> read(View view) {
        if (view.read.isDone()) {
            view.read = means.plant()
                    .read(view.pool.name())
                    .thenAcceptAsync(
                            feed -> feed.ifPresent(newer ->
                                    view.image.update(newer, means.clock().nowMillis())),
                            means.loop());
            var _ = view.read.thenRun(() -> means.loop().execute(() -> publish(view)));
        }
        return view.read;
    }

    /** A read may end after its pool has left the address to another. */
    private void publish(View view) {
        if (isCurrent(view)) {
            view.published = true;
            view.image
                    .changes(view.pool, means.clock().nowMillis(), means.wall())
                    .forEach(link::send);
        }
    }

    private boolean isCurrent(View view) {
        return view.equals(views.get(view.pool.commonAddress()));
    }
}
