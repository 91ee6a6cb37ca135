# Journal

A page for each key decision: the problem, the options with their numbers, what failed, and why one was chosen. Pages keep the names and
figures of their time. The [docs](../README.md#documentation) describe today.

## Delivery

- [Steering a forecast](steering.md)
- [Silent units: holds, evidence and proof](substitution.md)
- [The planner against a plain split and an oracle](planner-comparison.md)
- [Links that are late, and not lost](late-links.md)
- [Bringing a pool back to half charge](rebalancing.md)
- [Keep-alives: fewer rows, and the same doubt](keep-alive.md)
- [Work that fits each unit](work-for-each-unit.md)
- [A reserve that plans keep](reserve.md)
- [How long a silence stays in doubt](holds-and-trips.md)
- [Commands that are safe if nothing follows](safe-commands.md)

## Real batteries

- [Simulating batteries as they are](real-hardware.md)
- [Following a unit through a late, stepped meter](dated-readings.md)
- [How often to ask for reports](report-pace.md)
- [A second link that is nearly quiet](standby-link.md)
- [The agent, and how a maker's is tested](agent.md)
- [A stock inverter](sunspec.md)
- [Inverters that ring](ringing.md)
- [Fitting a kind's response](fitting-a-kind.md)
- [A loss that late meters have yet to show](hidden-losses.md)
- [Every family of the lab](lab-families.md)

## Verdicts and notices

- [Proving a target, and the notices that it costs](proof.md)
- [Proof when no instant has a reading from every unit](proof-by-sample.md)
- [The error that a kind shares, and a false `met` traced](shared-error.md)
- [Knowing how old a target is](late-targets.md)
- [One bound for a target's age](one-bound-for-age.md)
- [Judging a target for as long as it stands](target-in-force.md)
- [What a node does when it fails, stalls or starts](node-stalls.md)

## Replication and failover

- [The Raft library, and what had to be built around it](raft-library.md)
- [What the log assumes of MicroRaft and of the file system](what-the-log-assumes.md)
- [Every start asks all the other replicas](restart-rule.md)
- [One node dead, and a second restarts](dead-members.md)
- [Quick elections that slow links do not set off](election-timing.md)
- [A failover that targets hardly notice](short-windows.md)
- [A successor that has just restarted](young-successor.md)
- [Raft under overload](raft-under-load.md)
- [Restarting under load, and the ahead-of-time cache](restarts.md)
- [Three connections to each peer](peer-transport.md)

## Shards and scale

- [Shards with logs of their own](shards.md)
- [Sharded pools under faults, splits and wind-downs](shard-faults.md)
- [Shards live on the replicas, and all their holders are active](shards-on-replicas.md)
- [One record over many chains](one-record.md)
- [A pool of 250,000 units](large-pools.md)
- [Two million units](two-million.md)
- [What limits the design at 1,000 machines](thousand-machines.md)

## Cost

- [The baseline](baseline.md)
- [Where a node's CPU goes](cost.md)
- [Followers that skim](skimming.md)
- [What the planner costs](planner-cost.md)
- [What a group costs when it does nothing](cheap-groups.md)
- [Ticking in step with the operator](ticks.md)
- [Threads that the pools share](shared-threads.md)
- [Reading reports in rounds](reading-reports.md)
- [Relaying each batch once](relaying-once.md)
- [Why a node's memory grew](memory.md)
- [Surviving the first targets](cold-start.md)
- [Towards three million, in shards](three-million.md)

## The record and money

- [Sealing: the log says where a segment ends](sealing.md)
- [Rows are stored as the errors of a prediction](row-coding.md)
- [A second segment format that the first release can read](segment-format-2.md)
- [Energy that no record shows](stated-energy.md)
- [Whose clock goes into the record](agreed-time.md)
- [Restoring a cluster that had moved on](restore.md)
- [A cluster that is 60 days old](old-archives.md)
- [The archive's figures](archive-figures.md)
- [Awards as steps in a pool's settings](awards.md)
- [The energy schedule, and what to propose](energy-schedule.md)

## Operating

- [The catalog: versioned rows that any node can pass on](catalog.md)
- [Placement: heaviest pool first, onto the lightest nodes](placement.md)
- [Changing the cluster under load](membership.md)
- [Silent misreads of fleet tables](fleet-tables.md)
- [One condition for a pool, and what "covers" means](pool-condition.md)
- [The dashboard asks one node](dashboard.md)
- [Trying the install guide and the runbook](runbook-trials.md)

## Interfaces

- [One kind of identity on every port](identities.md)
- [Who gets an HTTP connection](http-server.md)
- [Bounding all clients together](greedy-clients.md)
- [Giving an IEC 104 setpoint a seq](iec104-setpoints.md)
- [Protocols and formats against their texts](standards.md)

## Checking

- [One simulated fleet, for real sockets and for virtual time](simulator.md)
- [A checker that adds up](checker.md)
- [How a drill injects faults](drill-faults.md)
- [Random faults on real processes](fault-campaign.md)
- [Simulating the real code, and proving that the checks can fail](verification.md)
- [Checking the promises from outside](audit.md)
