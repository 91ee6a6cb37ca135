package tidewell.verification.node;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tidewell.dispatch.overload.CpuStrain;
import tidewell.dispatch.status.PoolStatus;
import tidewell.protocol.Shards;
import tidewell.verification.world.Check;

/** Checks nodes whose routine work has long had to wait for their processor. */
record SheddingChecker(Town town) {
    /** Enough for the slowest ticks to show it. */
    private static final int ROUNDS_TO_NOTICE = 5;

    private static final long TICK_MILLIS = 400;
    /** With a tick, more than the age at which a picture is stale. */
    private static final long BLINDING_BACKLOG_MILLIS = 3_050;

    /** From here on revisions are shed too, even while targets are prompt. */
    private static final long FAR_BEHIND_MILLIS = 700;

    private static final long LOOK_MILLIS = 1_000;

    /** From the start of a backlog on these nodes, for as long as it lasts. */
    void watch(List<Integer> starved, long backlogMillis) {
        var watched = new ArrayList<Nodes.Running>();
        starved.forEach(node -> town.nodes.find(node).ifPresent(watched::add));
        long fromMicros = town.timeline.nowMicros();
        boolean all = starved.equals(town.nodes.ids()) && watched.size() == starved.size();
        watched.removeIf(node -> !hasReplicas(node));
        long noticeMillis = ROUNDS_TO_NOTICE * (backlogMillis + TICK_MILLIS);
        var dueMillis = new HashMap<Nodes.Running, Long>();
        for (Nodes.Running node : watched) {
            // Its first round may still wait behind an earlier and longer backlog.
            long earlierMillis = Math.max(0, node.program().computer.millisToDrain() - backlogMillis);
            dueMillis.put(node, town.timeline.nowMillis() + earlierMillis + noticeMillis);
            // While it has no replica it has no tick to notice by.
            for (long millis = 0; millis < noticeMillis; millis += TICK_MILLIS) {
                town.timeline.after(millis, () -> {
                    if (!hasReplicas(node)) {
                        dueMillis.merge(node, town.timeline.nowMillis() + noticeMillis, Math::max);
                    }
                });
            }
        }
        town.timeline.after(noticeMillis, () -> look(watched, dueMillis, backlogMillis, fromMicros, starved, all));
    }

    private void look(
            List<Nodes.Running> watched,
            Map<Nodes.Running, Long> dueMillis,
            long backlogMillis,
            long fromMicros,
            List<Integer> starved,
            boolean all) {
        if (watched.isEmpty() || !watched.stream().allMatch(node -> hasOnlyStarved(node, fromMicros))) {
            return;
        }
        for (Nodes.Running node : watched) {
            if (town.timeline.nowMillis() < dueMillis.getOrDefault(node, 0L)) {
                continue;
            }
            town.count("looks at a starved node");
            CpuStrain strain = node.program().tickLength().strain();
            List<CpuStrain.Work> shed = strain.shed(node.program().nowMillis());
            town.timeline.require(
                    strain.isStarved(node.program().nowMillis())
                            && shed.contains(
                                    backlogMillis < FAR_BEHIND_MILLIS
                                            ? CpuStrain.Work.REPORTS
                                            : CpuStrain.Work.REVISIONS),
                    Check.SHEDS,
                    "%s is starved, and sheds only %s",
                    node.program().computer.name,
                    shed);
        }
        if (all && backlogMillis >= BLINDING_BACKLOG_MILLIS) {
            town.count("looks at a blind cluster");
            town.pools.values().forEach(books -> checkNothingIsLoaded(books, starved));
        }
        town.timeline.after(LOOK_MILLIS, () -> look(watched, dueMillis, backlogMillis, fromMicros, starved, all));
    }

    private static boolean hasOnlyStarved(Nodes.Running node, long fromMicros) {
        return node.program().computer.hasHadItsBacklogSince(fromMicros)
                && node.program().ranSince(fromMicros)
                && hasReplicas(node);
    }

    private static boolean hasReplicas(Nodes.Running node) {
        return node.program().tickLength().replicas() > 0;
    }

    /** On a node that has set other pools aside, this one's ticks go before the backlog. */
    private boolean servesFirst(int node, Books books) {
        return town.nodes
                .find(node)
                .map(running -> running.program().tickLength().triage())
                .filter(triage -> !triage.refuses(books.name)
                        && town.pools.keySet().stream().anyMatch(triage::refuses))
                .isPresent();
    }

    /** A node that was added since has no backlog, and so a fresh picture. So has one that serves the pool first. */
    private List<Long> freshTokens(Books books, List<Integer> starved) {
        return town.nodes.ids().stream()
                .filter(node -> !starved.contains(node) || servesFirst(node, books))
                .flatMap(node -> town.nodes.find(node).stream()
                        .flatMap(running -> running.core().pools().all().stream())
                        .filter(log -> Shards.poolOf(log.placement().pool()).equals(books.name))
                        .flatMap(log -> log.current().stream())
                        .filter(status -> status.coordinator() == node))
                .map(PoolStatus::token)
                .toList();
    }

    private void checkNothingIsLoaded(Books books, List<Integer> starved) {
        List<Long> fresh = freshTokens(books, starved);
        long sinceMicros = town.timeline.nowMicros() - LOOK_MILLIS * 1_000;
        books.commands.forEach((command, sent) -> town.timeline.require(
                sent.watts == 0 || sent.sentMicros < sinceMicros || fresh.contains(sent.token),
                Check.SHEDS,
                "%s: %s was planned on a stale picture",
                books.name,
                command));
    }
}
