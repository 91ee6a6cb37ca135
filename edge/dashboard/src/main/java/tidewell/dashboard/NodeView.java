package tidewell.dashboard;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tidewell.planner.model.Figures;

/** What one node knows. Times are ages, so that neither nodes nor browsers need to agree on the clock. */
public record NodeView(int node, List<Replica> replicas, List<NoticeView> notices, Site.Readiness readiness) {
    /** The pools that a page has open, and how much of their history it lacks. */
    public record Question(Set<String> pools, int historySeconds) {}

    /** Only a pool that is open has its detail. */
    public record Replica(PoolView view, List<Figures.Maker> makers, PoolView.@Nullable Detail detail) {
        static Replica of(int node, Site.Seen seen, PoolView.@Nullable Detail detail) {
            return new Replica(PoolView.of(node, seen), seen.status().figures().makers(), detail);
        }
    }
}
