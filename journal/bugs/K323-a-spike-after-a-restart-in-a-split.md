# K323: Power passed its schedule by half, after all nodes restarted during a split

Found by: `EveryNoticeIsTrueTest`, seed 1, check `STAYS_OUT`.

**Showed.** A pool followed a schedule of -23.6 kW, and was being split. The replicas of its own log restarted at 43.9 s. From 45.5 s it took up to 36 kW, for half a second.

**Cause.** The new coordinator made its first plan 8 ms before it heard its own units. Their sums had no power and no offer, so the heir's share rose from 8 kW to all of it, while those units still held 15 kW.
The plan itself said that 60 kW of nameplate were under unknown commands, but `ShardAllocator` never saw that. None of this is in 4a570f92a, which only moved the seed onto it.

**Fix.** That nameplate is no room to raise a share into. Before its first plan of a term a coordinator does not know it, and raises none.

**Tests.** `FirstHeirTest.theHeirGetsNoMoreWhileARestartedParentHasNotHeardItsUnits`. `EveryNoticeIsTrueTest` holds every check on every seed again.

**Cost.** At a takeover during a split, a rise of the heirs' shares comes one revision later, or once the parent's units are heard.
