# I5: A confirmed setpoint was not followed, and a refused one took effect

Found by: the outside review of 0.4.0.

**How it showed.** After a restart of all, the same value was confirmed while the pool stayed at zero. With two full disks, a setpoint got a negative
confirmation and was then put in force.

**Cause.** Whether a target stood was judged by the wall clock, and a copy was confirmed on the strength of its original. An unknown fate was sent as "no".

**Fix.** Every setpoint has its own entry, and "followed" comes from the replica. After an unknown answer the station offers the same seq until it is
accepted, lost to another target, or refused as older than the deadline. Where neither "followed" nor "never" is true, it sends nothing.

**Tests.** `SetpointTest.oneThatTookEffectUnseenIsConfirmedOnceThatIsKnown` and its neighbours; `LastTargetTest.aTargetThatARestartOfAllHasDroppedIsNotFollowedHoweverYoung`.

**Cost.** A confirmation can come seconds late, or not at all.
