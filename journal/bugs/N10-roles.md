# N10 to N12: What the replicas made of the planner's word

Found by: the outside review of 0.4.0.

**Showed.** False `short` from followers, from coordinators that had just woken or started, and for overtaken targets, sized as the whole target. `restored` never came if a doubt had replaced the warning, came after 11 s with late proofs, or lacked its `seq`.

**Cause.** Each role had its own exception, and `Trouble` remembered only the newest warning.

**Fix.** Only a coordinator that has run with its majority for 15 s, or since before the pool's first epoch, passes on a `short`. An overtaken target is `unconfirmed` by its distance from the one that is followed. `Trouble` remembers that an end is owed. A late proof ends an alarm once a repeat has been spared, and `restored` takes the `seq` of its `met`. An unproved target stays open for 8 s past its deadline, and its late `met` ends no warning from after that deadline.

**Tests.** `NoShortIsFalseTest`, `FollowerBackFromAPartitionTest`, `OvertakenTargetTest`, `RestoredAlwaysComesTest`, `LateVerdictTest`.

**Tried.** Asking the planner again as urgently as at a last call took extra surveys, which changed its steering and failed `JumpingTargetTest`.

**Cost.** A true shortfall is `unconfirmed` for 15 s after a coordinator's start or stall.
