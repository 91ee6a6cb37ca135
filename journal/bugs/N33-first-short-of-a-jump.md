# N33: The first `short` of a jump can be too small in a pool with shards

Found by: `ShortSizeTest`, whose seed 2 passed at 6b0ec3d9 and then failed.

**Showed.** 120 real units in three shards jump from charging at their sold power to a target just beyond all of them. The first `short` stated 73% of what then lacked, where 80% is required.
That is one seed of 40, and the next lowest has 88%. At 6b0ec3d9 it had 91%, and none of the 40 was under 88%.

**Cause.** As the target jumped, nearly all quick units of all three shards had spent their commands on corrections of 2 kW or less. They set out up to 0.9 s later than the size presumed.

**Fix.** [A command is kept in reserve](../decisions/a-command-in-reserve.md). The lowest of 200 seeds now has 82%.

**Test.** `ShortSizeTest.soItDoesInNearlyEveryFleetWithShardsAndTheRestHaveAnAlarmWhoseBoundsHoldTheLack`, on 600 seeds.

**[A figure](../../docs/figures.md#alarms).** Four of 600 seeds had no such `short` in 0.7.0.
In 68, 207 and 235 the units state enough, or nearly, so nothing rules the target out in time. Each has an alarm by its deadline, with 83 to 177% of the lack, and its `short` after 7 s.
Seed 261 states 74%, and comes right if units whose reversal was never seen count as not moving.

**Tried for 261.** Counting such units as nothing stated up to 160% in other seeds. Counting them at four fifths gave 76%, and 122% in another. A rest of 1 or 2 s, or the wait for a unit's next command, gained a point at most.

**Why no rule is right there.** The test asks for a `short` within 1.9 s, with 80 to 120% of the lack. Two fleets that rest for 2 and for 20 s before they reverse give the same power for longer than that.

- Of a target that they state enough for, as in 68, 207 and 235, the first reaches it and the second does not. So an early `short` is false of one.
- Of one beyond all units, as in 261, they lack 891 and 1,621 kW. No figure is within a fifth of both.

That does not show that a `short` must wait for 7 s, since the twins part after 2.

`TwinFleetsTest` has both pairs. The bound that holds is an alarm by the deadline, with bounds that hold the lack: there, and in the test above.
