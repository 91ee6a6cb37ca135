package tidewell.gateway;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import tidewell.agent.DirectUnit;
import tidewell.link.Links;
import tidewell.protocol.Stamp;
import tidewell.protocol.unit.Admission;
import tidewell.protocol.unit.Command;
import tidewell.protocol.unit.Commands;
import tidewell.protocol.unit.Downlink;
import tidewell.protocol.unit.Hello;
import tidewell.protocol.unit.Receipt;
import tidewell.protocol.unit.Report;
import tidewell.protocol.unit.Reports;
import tidewell.protocol.unit.Welcome;

/** The gateway's units in one pool, as a cloud of the unit protocol: their slots, their commands and their batches of reports. */
final class CloudPool {
    private static final int HELLO_MILLIS = 1_000;
    private static final int LOST_AFTER_MILLIS = 5_000;
    private static final int HEARTBEAT_MILLIS = 200;
    private static final int MAX_NAMES = 4_096;

    /** Keeps a message within a node's limit even if every report has a full backlog. */
    private static final int MAX_REPORTS = 500;

    private final String name;
    private final String maker;
    private final List<String> firstNodes;
    private final Consumer<String> complaints;
    private final Map<String, Member> byName = new LinkedHashMap<>();
    private final List<Member> members = new ArrayList<>();
    private final Map<Integer, Member> bySlot = new HashMap<>();

    private Welcome layout = Welcome.getDefaultInstance();
    /** The buckets that have a unit, each with when its next batch is due. */
    private final Map<Integer, Long> batchDueMillis = new TreeMap<>();

    private long helloDueMillis = Long.MIN_VALUE;
    private long lostMillis = Long.MIN_VALUE;

    CloudPool(String name, String maker, List<String> firstNodes, Consumer<String> complaints) {
        this.name = name;
        this.maker = maker;
        this.firstNodes = firstNodes;
        this.complaints = problem -> complaints.accept("pool " + name + ": " + problem);
    }

    void add(Member member) {
        byName.put(member.name, member);
        members.add(member);
    }

    List<Member> members() {
        return members;
    }

    void receive(Downlink message, boolean apiTakesLoads, long nowMillis) {
        switch (message.getKindCase()) {
            case WELCOME -> welcome(message.getWelcome());
            case COMMANDS -> {
                Commands commands = message.getCommands();
                long stamp = Stamp.of(commands.getEpoch(), commands.getRevision());
                for (Command command : commands.getCommandsList()) {
                    Member member = bySlot.get(command.getSlot());
                    if (member != null) {
                        member.obey(commands.getToken(), stamp, command, apiTakesLoads, nowMillis);
                    }
                }
            }
            case RECEIPTS -> {
                for (Receipt receipt : message.getReceipts().getReceiptsList()) {
                    Member member = bySlot.get(receipt.getSlot());
                    if (member != null) {
                        member.agent.stored(receipt);
                    }
                }
            }
            case STANDBY, KIND_NOT_SET -> {}
        }
    }

    private void welcome(Welcome welcome) {
        if (welcome.getShardsCount() == 0) {
            complaints.accept("a node does not know the pool");
        } else if (welcome.getLayoutVersion() >= layout.getLayoutVersion()) {
            layout = welcome.toBuilder().clearUnits().build();
        }
        for (Admission admission : welcome.getUnitsList()) {
            Member member = byName.get(admission.getUnit());
            if (member != null && DirectUnit.replacesSlot(admission, welcome, member.slotVersion)) {
                seat(member, admission.hasSlot() ? admission.getSlot() : Member.NO_SLOT, welcome.getLayoutVersion());
            }
        }
        welcome.getUnitsList().stream()
                .filter(Admission::hasRefusal)
                .findFirst()
                .ifPresent(admission ->
                        complaints.accept("unit " + admission.getUnit() + " is refused: " + admission.getRefusal()));
        batchDueMillis.clear();
        if (layout.getShardsCount() > 0) {
            bySlot.keySet().forEach(slot -> batchDueMillis.put(slot % layout.getShardsCount(), Long.MIN_VALUE));
        }
    }

    /** A restore may give a unit's slot to another, and the first must then take none of its receipts. */
    private void seat(Member member, int slot, long version) {
        Member holder = bySlot.get(slot);
        if (holder != null && holder != member && holder.slotVersion > version) {
            return;
        }
        bySlot.remove(member.slot, member);
        if (holder != null) {
            holder.slot = Member.NO_SLOT;
        }
        member.slot = slot;
        member.slotVersion = version;
        if (slot != Member.NO_SLOT) {
            bySlot.put(slot, member);
        }
    }

    private List<String> holders(int bucket) {
        return bucket < layout.getShardsCount() ? layout.getShards(bucket).getAddressesList() : List.of();
    }

    /** Gives the nodes that it needs links to, and says Hello if that is due. */
    Set<String> keep(Links links, long nowMillis) {
        List<Member> unseated =
                members.stream().filter(member -> member.slot == Member.NO_SLOT).toList();
        var wanted = new LinkedHashSet<String>();
        batchDueMillis.keySet().forEach(bucket -> wanted.addAll(holders(bucket)));
        if (!wanted.isEmpty()
                && batchDueMillis.keySet().stream()
                        .allMatch(bucket -> holders(bucket).stream().anyMatch(links::isUp))) {
            lostMillis = nowMillis + LOST_AFTER_MILLIS;
        }
        if (!unseated.isEmpty() || nowMillis >= lostMillis) {
            layout.getShardsList().forEach(bucket -> wanted.addAll(bucket.getAddressesList()));
            wanted.addAll(firstNodes);
            if (nowMillis >= helloDueMillis) {
                helloDueMillis = nowMillis + HELLO_MILLIS;
                // Any one name brings the layout.
                hello(links, wanted, unseated.isEmpty() ? members.subList(0, 1) : unseated);
            }
        }
        return wanted;
    }

    void connected(Links links, String address) {
        hello(links, List.of(address), members);
    }

    private void hello(Links links, Collection<String> addresses, List<Member> named) {
        for (int at = 0; at < named.size(); at += MAX_NAMES) {
            var hello = Hello.newBuilder();
            named.subList(at, Math.min(at + MAX_NAMES, named.size())).forEach(member -> hello.addUnits(member.name));
            links.hello(addresses, name, hello.build());
        }
    }

    /**
     * Ends the holds that have run out, and gives the batches that are due.
     *
     * @param hearsApi without that no empty batch is sent, so that the pool knows the whole cloud to be silent
     */
    List<Reports> tick(boolean mayReport, boolean hearsApi, long nowMillis) {
        var batches = new ArrayList<Reports>();
        var open = new HashMap<Integer, Reports.Builder>();
        for (Member member : members) {
            Report report = member.tick(mayReport, nowMillis);
            if (report != null && layout.getShardsCount() > 0) {
                Reports.Builder batch = open.computeIfAbsent(member.slot % layout.getShardsCount(), this::batch);
                batch.setSlotsVersion(Math.min(
                        member.slotVersion, batch.hasSlotsVersion() ? batch.getSlotsVersion() : Long.MAX_VALUE));
                if (batch.addReports(report).getReportsCount() == MAX_REPORTS) {
                    batches.add(Objects.requireNonNull(open.remove(batch.getShard()))
                            .build());
                }
            }
        }
        if (mayReport && hearsApi) {
            batchDueMillis.replaceAll((bucket, dueMillis) -> {
                if (nowMillis >= dueMillis) {
                    open.computeIfAbsent(bucket, this::batch);
                }
                return open.containsKey(bucket) ? nowMillis + HEARTBEAT_MILLIS : dueMillis;
            });
        }
        open.values().forEach(batch -> batches.add(batch.build()));
        return batches;
    }

    private Reports.Builder batch(int bucket) {
        return Reports.newBuilder().setShard(bucket).setCloud(maker);
    }

    void send(Links links, List<Reports> batches) {
        batches.forEach(batch -> links.report(holders(batch.getShard()), name, batch));
    }
}
