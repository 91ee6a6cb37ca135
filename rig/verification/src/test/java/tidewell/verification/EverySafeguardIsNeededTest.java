package tidewell.verification;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.fail;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tidewell.verification.log.LogWorld;
import tidewell.verification.log.RestartStories;
import tidewell.verification.pool.FenceStories;
import tidewell.verification.pool.PoolWorld;
import tidewell.verification.pool.ShardWorld;
import tidewell.verification.world.Check;
import tidewell.verification.world.Run;

/** Shows that the checks can fail: each safeguard is taken out in turn, and the check that it serves must object. */
@Tag("slow")
class EverySafeguardIsNeededTest {
    private static final int MAX_SEEDS = 2_000;

    record BySeeds(String safeguard, Mutant without, Class<?> world, Check check) {
        @Override
        public String toString() {
            return safeguard;
        }
    }

    /** Other tests run the same stories on the real code, where they pass. */
    record ByStory(String safeguard, Mutant without, Class<?> stories, String story, Check check) {
        @Override
        public String toString() {
            return safeguard;
        }
    }

    static List<BySeeds> caughtBySeeds() {
        return List.of(
                inPool("the deadline", "agent.Agent", "nowMillis >= command.getApplyByMs()", "false", Check.FENCED),
                inPool("the boot id", "agent.Agent", "command.getBootId() != bootId", "false", Check.FENCED),
                inPool(
                        "the order of commands",
                        "agent.Agent",
                        "stamp <= Math.max(appliedStamp, recordedBeforeBoot)",
                        "false",
                        Check.FENCED),
                inPool(
                        "the process id",
                        "dispatch.links.CommandSender",
                        "reading.getProcessId() == environment.processId()",
                        "true",
                        Check.FENCED),
                inPool(
                        "the successor's wait",
                        "dispatch.fence.FenceWait",
                        "Math.ceil(fenceMillis *",
                        "Math.ceil(0 *",
                        Check.FENCED),
                inShards(
                        "clipping a window to its grant",
                        "dispatch.lead.Reviser",
                        "Math.clamp(leftMillis, 0, wantedMillis)",
                        "wantedMillis",
                        Check.FENCED),
                inShards(
                        "a grant's echo",
                        "dispatch.lead.ShardLeader",
                        "grant.getEcho().getClockMs() +",
                        "environment.nowMillis() +",
                        Check.FENCED),
                inShards(
                        "waiting out the grants",
                        "dispatch.lead.SuccessionWait",
                        "openByShard = fence.grants();",
                        "openByShard = fence.grants(); openByShard.clear();",
                        Check.FENCED),
                inShards(
                        "waiting for a closed shard's windows",
                        "dispatch.lead.SuccessionWait",
                        "stretched(news.getOpenMs())",
                        "stretched(0)",
                        Check.FENCED),
                inShards(
                        "waiting for the shards",
                        "dispatch.verdict.DurableAcceptance",
                        "if (state.isStored(epoch) || unlogged.contains(epoch) || (!answer.outdated() && epoch <= storedEpoch)) {",
                        "if (state.isStored(epoch) || unlogged.contains(epoch) || !answer.outdated() || openByEpoch.containsKey(epoch)) {",
                        Check.DURABLE),
                inShards(
                        "passing records back",
                        "dispatch.records.RecordRouter",
                        "!hasRecordsOfParent(report)",
                        "true",
                        Check.RECORDED),
                commitBeforeSend(Check.RECORDED),
                commitBeforeSend(Check.MINORITY_REFUSES),
                inPool("notices", "dispatch.notices.NoticeOutlet", "stream.accept(notice);", "", Check.NEVER_SILENT),
                inPool(
                        "keeping records until their receipt",
                        "agent.Agent",
                        "journal.forgetThrough(stamp)",
                        "journal.forgetThrough(Long.MAX_VALUE)",
                        Check.RECORDED),
                inLog("a true majority of four", "replication.model.Peer", "voters > 2 && voters % 2 == 0", "false"),
                inLog("the sync", "replication.storage.LogTail", "disk.sync(to);", ""),
                inLog("the shared sync", "replication.storage.SharedFile", "disk.sync(name);", ""),
                inLog(
                        "a follower's wait for its sync",
                        "replication.raft.RaftEngine",
                        "default -> sendWhenDurable(",
                        "default -> sender.send("),
                inLog(
                        "a leader's wait for its sync",
                        "replication.raft.Persistence",
                        "() -> countOwnCopy(leading, index));",
                        "() -> {}); leading.flushedLogIndex(index);"));
    }

    static List<ByStory> caughtByStories() {
        return List.of(
                new ByStory(
                        "the token",
                        new Mutant("agent.Agent", "token < journal.token()", "false"),
                        FenceStories.class,
                        "stuckClock",
                        Check.TOKEN_KEPT),
                new ByStory(
                        "a keep-alive that revives nothing",
                        new Mutant("agent.Agent", "named && running &&", ""),
                        FenceStories.class,
                        "keepAliveAfterItsLease",
                        Check.FENCED),
                restart(
                        "asking all, not a majority",
                        new Mutant(
                                "replication.model.RestartRule",
                                "waitingFor().isEmpty()",
                                "waitingFor().size() < answers.size()"),
                        "onlyHolderIsSilent",
                        Check.DURABLE),
                restart(
                        "the nonce",
                        new Mutant("replication.model.RestartRule", "standing.getNonce() == nonce", "true"),
                        "oldAnswerTurnsUp",
                        Check.DURABLE),
                restart(
                        "keeping out until the answers are in",
                        new Mutant(
                                "replication.raft.RestartRollCall",
                                "if (mustAsk()) { if (rule.complete()) {",
                                "if (mustAsk()) { if (engine == null || rule.complete()) {"),
                        "onlyHolderIsSilent",
                        Check.DURABLE),
                restart(
                        "adopting the highest term",
                        new Mutant(
                                "replication.raft.RaftStartup", ".setTerm(outcome.term())", ".setTerm(stored.term())"),
                        "deposedLeaderReturns",
                        Check.DURABLE),
                restart(
                        "never voting in the adopted term",
                        new Mutant("replication.raft.RaftStartup", ".setVotedFor(self)", ""),
                        "secondCandidateAsks",
                        Check.ONE_LEADER),
                restart(
                        "the floor for other candidates",
                        new Mutant("replication.raft.Elections", "Envelopes.position(incoming).reaches(floor)", "true"),
                        "laggardStands",
                        Check.DURABLE),
                restart(
                        "counting a new voter only once it holds its promotion",
                        new Mutant("replication.raft.Followers", "return unawareOfItsVote ?", "return false ?"),
                        "learnerIsPromoted",
                        Check.DURABLE),
                restart(
                        "the floor for itself",
                        new Mutant("replication.raft.Elections", "return reachesFloor() &&", "return"),
                        "forgetfulStands",
                        Check.DURABLE));
    }

    @ParameterizedTest
    @MethodSource
    void caughtBySeeds(BySeeds test, @TempDir Path folder) throws Exception {
        var world = test.without.load(folder).loadClass(test.world.getName()).getMethod("run", long.class);
        for (long seed = 0; seed < MAX_SEEDS; seed++) {
            if (((Run) world.invoke(null, seed)).broke(test.check)) {
                System.out.printf("without %s, seed %d breaks %s%n", test, seed, test.check);
                return;
            }
        }
        fail("no seed breaks " + test.check + " without " + test);
    }

    @ParameterizedTest
    @MethodSource
    void caughtByStories(ByStory test, @TempDir Path folder) throws Exception {
        var story = test.without.load(folder).loadClass(test.stories.getName()).getMethod(test.story);

        var run = (Run) story.invoke(null);

        assertThat(run.broke(test.check))
                .as("%s is broken in %s", test.check, run)
                .isTrue();
    }

    private static BySeeds commitBeforeSend(Check check) {
        String anchor = "fence.received(allocation, nowMillis);";
        String send =
                "clients.command(entry.getToken(), allocation, nowMillis, allocation.getFenceMs(), Long.MAX_VALUE);";
        return inPool("commit before send", "dispatch.PoolReplica", anchor, anchor + send, check);
    }

    private static BySeeds inPool(String safeguard, String type, String from, String to, Check check) {
        return new BySeeds(safeguard, new Mutant(type, from, to), PoolWorld.class, check);
    }

    private static BySeeds inShards(String safeguard, String type, String from, String to, Check check) {
        return new BySeeds(safeguard, new Mutant(type, from, to), ShardWorld.class, check);
    }

    private static BySeeds inLog(String safeguard, String type, String from, String to) {
        return new BySeeds(safeguard, new Mutant(type, from, to), LogWorld.class, Check.DURABLE);
    }

    private static ByStory restart(String safeguard, Mutant without, String story, Check check) {
        return new ByStory(safeguard, without, RestartStories.class, story, check);
    }
}
