package tidewell.catalog.sync;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidewell.catalog.directory.Directory;
import tidewell.catalog.directory.NodeCensus;
import tidewell.catalog.wire.Delta;
import tidewell.catalog.wire.Envelope;
import tidewell.catalog.wire.News;
import tidewell.catalog.wire.NewsOrBuilder;
import tidewell.catalog.wire.Poll;
import tidewell.protocol.Clock;
import tidewell.protocol.ReplicatedLog;

/**
 * Keeps this node's copy of the directory current. Every copy is some committed version, so a newer one is good from any
 * node, and no leader is needed to learn it. Only one that does not follow on from this copy is refused: see {@code VersionAuthors}.
 */
public final class DirectoryFollower {
    /** With no word from the leader for this long, the node asks around. */
    private static final long LEADER_SILENCE_MILLIS = 1_000;

    /** Far longer than a round trip. */
    private static final long UNANSWERED_MILLIS = 5_000;

    private static final long NEVER = Long.MAX_VALUE;

    private static final Logger LOG = LoggerFactory.getLogger(DirectoryFollower.class);

    private final int self;
    private final Clock clock;
    private final CatalogSender sender;
    private final BystanderNodes bystanders;
    private final Supplier<Poll.Builder> condition;
    private final Consumer<Directory> onChange;

    /** When each node last showed a copy of another history. */
    private final Map<Integer, Long> partedMillis = new ConcurrentHashMap<>();

    private volatile Directory directory;
    private volatile boolean informed;
    private int leader = ReplicatedLog.NOBODY;
    private long leaderHeardMillis;
    private boolean answered;
    private long unansweredSinceMillis = NEVER;

    /** A node that has shown a later version since the last poll. */
    private int ahead = ReplicatedLog.NOBODY;

    public DirectoryFollower(
            int self,
            Directory known,
            Clock clock,
            CatalogSender sender,
            RandomGenerator random,
            Supplier<Poll.Builder> condition,
            Consumer<Directory> onChange) {
        this.self = self;
        this.directory = known;
        this.clock = clock;
        this.sender = sender;
        bystanders = new BystanderNodes(self, clock, random);
        this.condition = condition;
        this.onChange = onChange;
    }

    public Directory directory() {
        return directory;
    }

    public boolean informed() {
        return informed;
    }

    /** The nodes that have just shown a copy of another history. Any thread may ask. */
    public List<Integer> parted() {
        return partedMillis.entrySet().stream()
                .filter(last -> clock.nowMillis() - last.getValue() <= NodeCensus.FRESH_MILLIS)
                .map(Map.Entry::getKey)
                .sorted()
                .toList();
    }

    public int leader() {
        return leader;
    }

    /** A poll that the leader answered stands for the next tick too. */
    public void tick() {
        if (answered) {
            answered = false;
        } else {
            poll();
        }
    }

    void poll() {
        if (clock.nowMillis() - leaderHeardMillis > LEADER_SILENCE_MILLIS) {
            follow(ReplicatedLog.NOBODY);
        }
        poll(whomToAsk());
    }

    /** A poll also shows its receiver this node's version and address. */
    public void poll(Collection<Integer> nodes) {
        if (nodes.isEmpty()) {
            return;
        }
        var poll = condition
                .get()
                .setVersion(directory.version())
                .setAuthor(directory.author())
                .setUnanswered(unansweredSinceMillis < clock.nowMillis() - UNANSWERED_MILLIS)
                .build();
        for (int node : nodes) {
            sender.send(node, Envelope.newBuilder().setPoll(poll));
            if (node != self) {
                unansweredSinceMillis = Math.min(unansweredSinceMillis, clock.nowMillis());
            }
        }
    }

    public void heard(int node, Poll poll) {
        if (poll.getVersion() > directory.version()) {
            ahead = node;
        } else if (directory.contradicts(poll)) {
            part(node);
        }
    }

    public void disconnected(int node) {
        if (node == leader) {
            follow(ReplicatedLog.NOBODY);
        }
    }

    public void receive(int from, News news) {
        bystanders.heard(from);
        if (from != self) {
            unansweredSinceMillis = NEVER;
        }
        if (!learn(from, news)) {
            return;
        }
        int named = news.hasLeader() ? news.getLeader() : ReplicatedLog.NOBODY;
        if (named == from) {
            leader = from;
            leaderHeardMillis = clock.nowMillis();
            informed = true;
            answered = true;
        } else if (from == leader || leader == ReplicatedLog.NOBODY) {
            follow(named);
        }
    }

    /** False if the news is of another history, whose leader is none of this node's. */
    public boolean learn(int from, NewsOrBuilder news) {
        Delta delta = news.getDelta();
        Directory newer = directory.with(delta);
        if (!newer.contradicts(directory) && !newer.contradicts(delta.getVersion(), news.getAuthor())) {
            take(newer);
            return true;
        }
        if (delta.getVersion() > directory.version() && isOutgrownFor(from)) {
            startOver(from, delta);
        } else {
            part(from);
        }
        return false;
    }

    /** This node takes itself for the whole catalog, and one that it has never heard of knows better. It must not lead on. */
    private boolean isOutgrownFor(int node) {
        return directory.seats().equals(List.of(self))
                && directory.nodeRow(node).isEmpty();
    }

    private void startOver(int from, Delta delta) {
        if (delta.getSince() > 0) {
            sender.send(from, Envelope.newBuilder().setPoll(condition.get()));
        } else {
            LOG.error("this node ran alone on a disk from before the cluster grew. What it changed there is dropped");
            take(directory.atFounding().with(delta));
        }
    }

    private void take(Directory newer) {
        if (newer.version() > directory.version()) {
            directory = newer;
            onChange.accept(newer);
        }
    }

    private void part(int node) {
        if (partedMillis.put(node, clock.nowMillis()) == null) {
            LOG.error("node {} has a copy of the catalog that is of another history than this node's", node);
        }
    }

    private void follow(int node) {
        leader = node;
        leaderHeardMillis = clock.nowMillis();
        informed = false;
        answered = false;
    }

    /** A node that is ahead is asked beside the leader, whose log may have been rolled back. */
    private Set<Integer> whomToAsk() {
        var asked = new TreeSet<Integer>();
        if (leader == ReplicatedLog.NOBODY) {
            asked.addAll(directory.seats());
            asked.addAll(bystanders.among(directory));
        } else {
            asked.add(leader);
        }
        if (ahead != ReplicatedLog.NOBODY) {
            asked.add(ahead);
            ahead = ReplicatedLog.NOBODY;
        }
        return asked;
    }
}
