package tidewell.catalog.hosting;

import java.util.List;
import java.util.Optional;
import tidewell.catalog.placement.ShardHandover;
import tidewell.catalog.wire.ReplicaReport;
import tidewell.protocol.log.LastingLoads;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Taking;

/**
 * What one replica of a pool says of itself.
 *
 * @param coordinator the node that it believes to coordinate, or -1
 * @param members its Raft group's members, voting or not
 * @param ready it has caught up, and hears a coordinator
 * @param whole it holds every sealed segment
 * @param enrolmentVersion the version of the last definition that it has applied
 * @param answering the units that it hears, itself or through other holders
 * @param epoch the newest that it has applied
 * @param blank its log has no entry
 * @param disputesDefinition its log has taken a definition of another history
 * @param lost its log has had a record, and waits for a restore
 * @param damagedAndAlone its log has lost entries that no peer has, and waits for a person
 * @param dated when its log took its latest changes of an owner, the keep, the sign or the address
 * @param statedOutlastMillis see {@code PoolState.statedOutlastMillis}
 * @param loads those that changes of the fleet must wait for, if it knows them
 * @param logId see {@link tidewell.protocol.LogIds}; 0 while it has none
 * @param awaitsCatalog its log has no definition yet, or none with its id
 * @param settings as its log has committed them
 */
public record ReplicaView(
        String pool,
        int coordinator,
        List<Integer> members,
        List<Integer> voters,
        boolean ready,
        boolean whole,
        long enrolmentVersion,
        int answering,
        long epoch,
        boolean blank,
        boolean disputesDefinition,
        boolean lost,
        boolean damagedAndAlone,
        List<Taking> dated,
        long statedOutlastMillis,
        Optional<LastingLoads> loads,
        long logId,
        boolean awaitsCatalog,
        PoolSettings settings) {

    /** @param datedVersion the catalog needs no time of this version or an earlier one */
    public ReplicaReport report(long datedVersion) {
        var report = ReplicaReport.newBuilder();
        ShardHandover.settledIn(settings).ifPresent(report::setSettledShard);
        loads.ifPresent(report::setLoads);
        return report.setPool(pool)
                .setCoordinator(coordinator)
                .addAllMembers(members)
                .addAllVoters(voters)
                .setReady(ready)
                .setWhole(whole)
                .setEnrolmentVersion(enrolmentVersion)
                .setAnswering(answering)
                .setEpoch(epoch)
                .setBlank(blank)
                .setDisputesDefinition(disputesDefinition)
                .setLost(lost)
                .setStatedOutlastMs(statedOutlastMillis)
                .setLogId(logId)
                .setAwaitsCatalog(awaitsCatalog)
                .addAllDated(dated.stream()
                        .filter(taking -> taking.getVersion() > datedVersion)
                        .toList())
                .setDamagedAndAlone(damagedAndAlone)
                .build();
    }
}
