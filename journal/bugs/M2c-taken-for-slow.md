# M2c: Units that had not followed were taken for slow, and paid for a long fall

Found by: a developer who tried to break fixes that others had made.

**Showed.** With the fix of [N9b](N9b-low-meters-on-moving-units.md) a pool whose units ignored their commands for 150 s was paid 0.57% too much in one direction. Without that fix another seed gave 0.51%.
Three of ten further seeds were over 0.5%, and one of them by 21%.

**Cause.** Records that show nothing under short commands are best explained by a lag of seconds. Once the units followed again, their last fall was modelled with that lag, and paid for 15 s after it had ended.

**Fix.** Records in a row that show under a tenth of their setpoints, for 3 s or more in all, are fitted as if nothing had been asked. The ten seeds, which had no part in that rule, are then within 0.3%.

**Tried.** 8 s in place of 3 changed little, since a unit that does not follow gets only a few short commands.

**Test.** `StatedEnergyThroughFaultsTest.andAreNotTakenForSlowOnesAfterwards`.

**Cost.** A wait of 3 s or more before a start is no longer a part of a unit's fitted lag. In six sound runs of real units without counters, the mean error went from 0.09% to 0.11%.
