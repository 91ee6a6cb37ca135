# P6b: Trial loads made a pool of sleepers stray at a target of zero

Found by: a developer who tried to break fixes that others had made.

**Showed.** 300 units that take 20 s to wake strayed by up to 3 bands, with about 40 notices in 250 s.

**Cause.** The trials of [P6](P6-power-in-time.md) showed that they sleep, and `Readying` then woke them all. Each round's loads were limited, but not their sum, and nothing had load to give up as they came.

**Fix.** At a target within a band of zero, units that are or may be asleep hold at most a quarter of the band in all. They now stray by about half a band, with no notice.
The few that are then awake gave up to 10% less than was offered: some that had long been idle got only part of their power, for a reason that was not traced. A unit within 30 s of falling asleep is no longer offered, and 8 seeds of 8 are under the truth.

**Test.** `InTimePowerTest.aPoolOfSleepersThatIsAskedForZeroGivesZero`.

**Cost.** At zero such a pool has about a tenth of the power in time that it had. Real hardware with no baseline still gets a marked notice for most targets of zero while it is tried.
