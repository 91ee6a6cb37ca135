# Journal

A page for each key decision: the problem, the options with their numbers, what failed, and why one was chosen. Pages keep the names and
figures of their time. The [docs](../docs/README.md) describe today. [Bugs](bugs/README.md) have a list of their own.

## Delivery

- [Steering a forecast](decisions/steering.md)
- [Silent units: holds, evidence and proof](decisions/substitution.md)
- [The planner against a plain split and an oracle](decisions/planner-comparison.md)
- [Links that are late, and not lost](decisions/late-links.md)
- [Bringing a pool back to half charge](decisions/rebalancing.md)
- [Keep-alives: fewer rows, and the same doubt](decisions/keep-alive.md)
- [Work that fits each unit](decisions/work-for-each-unit.md)
- [A reserve that plans keep](decisions/reserve.md)
- [How long a silence stays in doubt](decisions/holds-and-trips.md)
- [Commands that are safe if nothing follows](decisions/safe-commands.md)
- [Loads that cancel each other come off at their own pace](decisions/no-fighting.md)
- [A pool that is on course keeps a command in reserve](decisions/a-command-in-reserve.md)
- [Evidence of a trip](decisions/trip-evidence.md)
- [Coarse steps](decisions/coarse-steps.md)
- [A grid limit becomes a quota for each unit](decisions/grid-limits.md)
- [Slow units first](decisions/slow-first.md)
- [A bound on loads that no target asks for](decisions/a-bound-on-opposed-loads.md)
- [A revision that may be the last](decisions/harmless-as-the-last.md)
- [A unit may give more than it was told](decisions/unasked-power.md)
- [The worst case of a move that no reading has shown](decisions/worst-case-of-a-move.md)
- [A bound on overdrive, and errors toward zero](decisions/overdrive.md)
- [Through when the reports are read](decisions/read-through.md)
- [What silent units may give, and when small pools need the hard bound](decisions/power-if-heard.md)
- [One division of limits, and one gate, for all of a log's planners](decisions/one-gate.md)
- [A load stays with the log that sent it](decisions/load-in-force.md)

## Real batteries

- [Simulating batteries as they are](decisions/real-hardware.md)
- [Following a unit through a late, stepped meter](decisions/dated-readings.md)
- [How often to ask for reports](decisions/report-pace.md)
- [A second link that is nearly quiet](decisions/standby-link.md)
- [The agent, and how a maker's is tested](decisions/agent.md)
- [A stock inverter](decisions/sunspec.md)
- [Idle homes are presumed asleep](decisions/presumed-asleep.md)
- [Inverters that ring](decisions/ringing.md)
- [Fitting a kind's response](decisions/fitting-a-kind.md)
- [A loss that late meters have yet to show](decisions/hidden-losses.md)
- [Every family of the lab](decisions/lab-families.md)
- [SunSpec claims only what a second source bears out](decisions/second-source.md)
- [What no load has shown is `untested`](decisions/untested.md)
- [A hybrid is sure only of power that it has been seen to give](decisions/unseen-ceilings.md)
- [Only the installer can rule out a heater on surplus](decisions/a-house-under-load.md)
- [A setpoint can outlive its agent](decisions/kept-setpoints.md)
- [Kinds of hardware in the catalog](decisions/kinds-in-the-catalog.md)
- [Makers' registers are data, and a probe stands between them and a battery](decisions/modbus-profiles.md)
- [Testing the profiles against servers that were written without them](decisions/modbus-servers.md)
- [One process for a maker's cloud](decisions/gateway.md)
- [Slow units have a planner of their own](decisions/slow-units.md)
- [The gateway believes readings, and lets each failure stay where it is](decisions/gateway-believes-readings.md)

## Verdicts and notices

- [Proving a target, and the notices that it costs](decisions/proof.md)
- [Proof when no instant has a reading from every unit](decisions/proof-by-sample.md)
- [The error that a kind shares, and a false `met` traced](decisions/shared-error.md)
- [Knowing how old a target is](decisions/late-targets.md)
- [One bound for a target's age](decisions/one-bound-for-age.md)
- [Judging a target for as long as it stands](decisions/target-in-force.md)
- [What a node does when it fails, stalls or starts](decisions/node-stalls.md)
- [The mark means "on track by the estimate"](decisions/on-track.md)
- [One judge, and one alarm](decisions/one-judge.md)
- [One timeline for each target](decisions/one-timeline.md)
- [A house's baseline has a time](decisions/baseline-has-a-time.md)

## Replication and failover

- [The Raft library, and what had to be built around it](decisions/raft-library.md)
- [What the log assumes of MicroRaft and of the file system](decisions/what-the-log-assumes.md)
- [Every start asks all the other replicas](decisions/restart-rule.md)
- [One node dead, and a second restarts](decisions/dead-members.md)
- [Quick elections that slow links do not set off](decisions/election-timing.md)
- [A failover that targets hardly notice](decisions/short-windows.md)
- [A successor that has just restarted](decisions/young-successor.md)
- [Raft under overload](decisions/raft-under-load.md)
- [Restarting under load, and the ahead-of-time cache](decisions/restarts.md)
- [Three connections to each peer](decisions/peer-transport.md)
- [A node that has had peers never acts alone](decisions/never-alone.md)
- [Liveness by node](decisions/node-liveness.md)
- [Syncs that logs share](decisions/shared-syncs.md)
- [A fence window that follows the links](decisions/fence-window.md)
- [Shared files that are missing, and a slow disk beside a dead node](decisions/missing-and-slow-syncs.md)
- [One measure of strain, and a fixed order of shedding](decisions/shedding.md)
- [Old targets on starved nodes](decisions/no-old-target.md)
- [How the catalog knows that a log may have a record](decisions/log-ids.md)
- [Nothing that a leader planned outlives its term](decisions/nothing-outlives-a-term.md)
- [Who succeeds a lost leader](decisions/heirs.md)
- [A handover ends without the catalog](decisions/unaided-handover.md)
- [A lost coordinator should cost no target](decisions/failover-at-no-cost.md)
- [No planners on followers, and a replay that watches its pace](decisions/quick-takeovers.md)

## Shards and scale

- [Shards with logs of their own](decisions/shards.md)
- [Sharded pools under faults, splits and wind-downs](decisions/shard-faults.md)
- [Shards live on the replicas, and all their holders are active](decisions/shards-on-replicas.md)
- [One record over many chains](decisions/one-record.md)
- [A pool of 250,000 units](decisions/large-pools.md)
- [Two million units](decisions/two-million.md)
- [What limits the design at 1,000 machines](decisions/thousand-machines.md)
- [How many units a node takes](decisions/room-in-the-heap.md)
- [Unasked power at size](decisions/unasked-power-at-size.md)

## Cost

- [The baseline](decisions/baseline.md)
- [Where a node's CPU goes](decisions/cost.md)
- [Followers that skim](decisions/skimming.md)
- [What the planner costs](decisions/planner-cost.md)
- [What a group costs when it does nothing](decisions/cheap-groups.md)
- [Ticking in step with the operator](decisions/ticks.md)
- [Threads that the pools share](decisions/shared-threads.md)
- [Reading reports in rounds](decisions/reading-reports.md)
- [Relaying each batch once](decisions/relaying-once.md)
- [Why a node's memory grew](decisions/memory.md)
- [Surviving the first targets](decisions/cold-start.md)
- [Towards three million, in shards](decisions/three-million.md)
- [Reports are decoded once, into flat rows](decisions/flat-rows.md)
- [Passes over flat rows, and no Vector API](decisions/vector-passes.md)
- [One tick for a node, and overload without silence](decisions/one-tick.md)
- [A segment's file is made once](decisions/seal-once.md)
- [The cost of each stage](decisions/stage-costs.md)
- [What a small pool costs](decisions/cheap-pools.md)
- [Only the leader estimates](decisions/leader-only.md)
- [Links that come back quickly](decisions/native-tls.md)
- [The estimator: a short way, and no single row](decisions/one-row.md)
- [Rehearsing before a node starts](decisions/rehearsal.md)
- [A survey that follows what changed](decisions/running-survey.md)
- [Full size](decisions/full-size.md)
- [A fleet of direct links](decisions/direct-links.md)
- [Where the time goes at full size](decisions/where-the-time-goes.md)
- [Large logs on a busy node](decisions/large-logs.md)
- [One bucket for a small pool, and what a starved node spends](decisions/one-bucket.md)
- [Under overload, some pools are served in full](decisions/triage.md)
- [What a node spends on a unit](decisions/cost-of-a-unit.md)
- [What a node stands still for](decisions/collecting.md)
- [When a replica works](decisions/when-a-replica-works.md)
- [Where a cold node's processor goes](decisions/cold-nodes.md)
- [What each command and route costs](decisions/each-interface.md)
- [Followers that leave reports unread](decisions/unread-reports.md)
- [What a request costs a starved node](decisions/cheap-requests.md)
- [What a command and its record cost](decisions/cost-of-a-record.md)
- [Fewer moves, and no estimate by kind](decisions/fewer-moves.md)
- [Sealing and settling in turns](decisions/sealing-in-turns.md)
- [Workers, turns, and a small pool's fixed cost](decisions/workers-and-turns.md)
- [A starved node should slow down in proportion](decisions/the-cliff.md)

## The record and money

- [Sealing: the log says where a segment ends](decisions/sealing.md)
- [Rows are stored as the errors of a prediction](decisions/row-coding.md)
- [A second segment format that the first release can read](decisions/segment-format-2.md)
- [Energy that no record shows](decisions/stated-energy.md)
- [Whose clock goes into the record](decisions/agreed-time.md)
- [Restoring a cluster that had moved on](decisions/restore.md)
- [A cluster that is 60 days old](decisions/old-archives.md)
- [The archive's figures](decisions/archive-figures.md)
- [Awards as steps in a pool's settings](decisions/awards.md)
- [The energy schedule, and what to propose](decisions/energy-schedule.md)
- [A receipt that could reach the wrong device names its boot](decisions/addressed-receipts.md)
- [A figure is measured, or comes with bounds](decisions/bounds.md)
- [A correction has every command and record of the issue before it](decisions/corrections-rest-on-the-same-record.md)
- [The record of changes, and labels](decisions/record-of-changes.md)
- [A record of every second](decisions/series.md)
- [The age of a segment](decisions/age-of-a-segment.md)
- [What a log remembers of stored records](decisions/runs-of-records.md)
- [Only a failure takes a unit's capacity share](decisions/capacity-share.md)
- [Energy that no counter dates widens every period that it may touch](decisions/uncounted-energy.md)
- [A day is read once, on the caller's cores](decisions/one-reading-of-a-day.md)
- [Pay is divided by quarter-hour, and rounded by month](decisions/paying-owners.md)
- [A baseline that is declared ahead](decisions/declared-baseline.md)
- [What is safe to bid](decisions/offers.md)
- [Offers of a fleet that changes](decisions/offers-of-a-changing-fleet.md)

## Operating

- [The catalog: versioned rows that any node can pass on](decisions/catalog.md)
- [Placement: heaviest pool first, onto the lightest nodes](decisions/placement.md)
- [Changing the cluster under load](decisions/membership.md)
- [Silent misreads of fleet tables](decisions/fleet-tables.md)
- [One condition for a pool, and what "covers" means](decisions/pool-condition.md)
- [The dashboard asks one node](decisions/dashboard.md)
- [Trying the install guide and the runbook](decisions/runbook-trials.md)
- [No mixed releases](decisions/no-mixed-releases.md)
- [Nothing that a request gives is passed over](decisions/nothing-is-passed-over.md)
- [A change counts from when the pool's log takes it](decisions/the-pool-dates-a-change.md)
- [The control room's orders](decisions/orders.md)
- [The cluster runs a test, and the clock ends it](decisions/prequalification.md)
- [Where grid limits are kept](decisions/limits-in-the-catalog.md)
- [Rights are those of now, and fail closed](decisions/rights-of-now.md)
- [Healing without a person](decisions/healing.md)
- [What needs a person, and what is advice](decisions/alarms-and-advice.md)
- [The history of alarms](decisions/alarm-history.md)
- [Roles for a team](decisions/team-roles.md)
- [Backups that run by themselves](decisions/backup-timer.md)

## Interfaces

- [One kind of identity on every port](decisions/identities.md)
- [Who gets an HTTP connection](decisions/http-server.md)
- [Bounding all clients together](decisions/greedy-clients.md)
- [Giving an IEC 104 setpoint a seq](decisions/iec104-setpoints.md)
- [Protocols and formats against their texts](decisions/standards.md)
- [The order of targets](decisions/order-of-targets.md)

## Checking

- [One simulated fleet, for real sockets and for virtual time](decisions/simulator.md)
- [A checker that adds up](decisions/checker.md)
- [How a drill injects faults](decisions/drill-faults.md)
- [Random faults on real processes](decisions/fault-campaign.md)
- [Simulating the real code, and proving that the checks can fail](decisions/verification.md)
- [Checking the promises from outside](decisions/audit.md)
- [The lab as a gate](decisions/lab-gate.md)
- [What each steering rule is worth](decisions/steering-rules.md)
- [A cheaper simulator](decisions/simulator-cost.md)
- [One seeded world runs the whole node](decisions/node-world.md)
- [The quality of control is a figure with a ceiling](decisions/ceilings.md)
- [Figures of earlier code](decisions/earlier-figures.md)
- [Losing power on real machines](decisions/real-machines.md)
- [The node world gets small bounds and days that pass](decisions/a-wider-node-world.md)
- [A second reading of changed checks](decisions/a-second-reading-of-changed-checks.md)
- [Packages in layers, and the old and new names of classes](decisions/packages.md)
