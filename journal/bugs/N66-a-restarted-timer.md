# N66: A restarted node's timer did not watch the targets on its disk

Found by: seed 78 of the whole nodes.

**Showed.** All three replicas lost power, one after the other, within a target's deadline. One had been back for 2.7 s at that deadline, and said nothing in time.

**Cause.** A replica listed only the targets that reached it as new entries. A coordinator's word had ended the 2 s in which a new process warns anyway, and that coordinator was then lost.

**Fix.** The timer also watches an open target that was read from the disk, once it can be dated and a coordinator has listed it as open.

**Cost.** None.

**What is left.** A target that lies within a snapshot is still not watched, since no snapshot has its time.

**Test.** `RestartedTimerTest`.
