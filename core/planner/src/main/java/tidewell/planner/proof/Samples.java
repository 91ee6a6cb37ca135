package tidewell.planner.proof;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tidewell.planner.estimate.Kind;
import tidewell.planner.estimate.TrackedUnit;

/** A sample for each kind of unit that has needed one. */
final class Samples implements Iterable<Sample> {
    private final Ticks ticks;
    private final List<Sample> all = new ArrayList<>();
    private @Nullable Sample[] byKind = {};

    Samples(Ticks ticks) {
        this.ticks = ticks;
    }

    Sample of(TrackedUnit unit) {
        int place = unit.maker.number * Kind.COUNT + unit.kind.number;
        if (place >= byKind.length) {
            byKind = Arrays.copyOf(byKind, 2 * place + 1);
        }
        Sample sample = byKind[place];
        if (sample == null) {
            sample = byKind[place] = new Sample(ticks);
            all.add(sample);
        }
        return sample;
    }

    @Override
    public Iterator<Sample> iterator() {
        return all.iterator();
    }
}
