# N10k: In an upgrade, an overtaken target got a false `short` (partly open)

Found by: the audit, seed 8503.

**Showed.** Two targets waited for a new coordinator. The older was recorded as overtaken, and was told `short` by all its 192 kW, while power was in its band.

**Cause.** Only 0.4.0's `Watch` makes that notice, on any replica that reads such an entry. The coordinator was upgraded, and said `unconfirmed` by 21 kW.

**Fix.** While a replica may run 0.4.0, an upgraded coordinator refuses an overtaken target, as both releases do on slow links. So there is no such entry.
Test: `OvertakenTargetTest.itIsRefusedWhileAReplicaRunsTheReleaseBefore`.

**Open, and no fix is possible.** A coordinator of 0.4.0 makes the entry and the notice by itself, and streams that to its own listeners. An upgraded node passes it on from the log.
To hold it back there would spare no operator who listens to every node, and would make the streams differ from the record.
`andUnderACoordinatorOfThatReleaseNoShortIsHeard` shows it.

**Also under 0.4.0.** A rerun of that seed had another false `short`, of 37 kW, with "the units are not keeping to the target" and `repeat` 1. Power had been in its band for 1.7 s.
One node was restarting, and both others ran 0.4.0. So it is that release's notice, and its cause there was not traced. The marked test has only the overtaken target.
In seed 8705 a coordinator of 0.4.0 said `short` by 56 kW of a target that power had reached. The audit's own units had stalled for 1.5 s, and that release takes silent units for lacking ([N10](N10-short-by-bounds.md)).

**Cost.** During an upgrade, a target that has a newer one waiting behind it gets 409. It moved no battery before either.
