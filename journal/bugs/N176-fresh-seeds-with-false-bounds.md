# N176: A `short` had false bounds behind late meters

Found by: fresh seeds of the node world, whose fleet table leaves the meters' lag out. Any change gives a seed another course, so each replays only on its commit.

| seed | what showed | cause |
| --- | --- | --- |
| 1720003, on a405aadf | A `short` said at least 2.5 kW, and 1.0 lacked. | One unit's load went up and down within each second. Where a reading was unsure, the time before it was bounded by its two ends alone. |
| 2001400031, on a405aadf | A `short` said at most 7.3 kW, and 9.1 lacked. | A grid limit took 3.7 kW off a unit 0.3 s before the target was due. Its meter was 1.04 s late, which the planner had learned as a dead time of 0.68 s. So the proof had the fall 0.4 s after the due time. |
| 1410123 | A `short` said at least 7.4 kW, and 6.4 lacked. | The same at the other end: a rise 0.2 s before the deadline was dated after it. |

Seed 2001520006, on 439d766c, had false bounds under grid limits too. Neither it nor 1410123 replays on a405aadf.

**Rules.**

- The time before an unsure reading counts as anything that the unit was told in it. A learned ceiling bounds only the setpoint that the reading is of. With the ceiling on all, a peak in the interval after a short reading stayed hidden.
- A verdict's bounds allow for power that moved up to a second before the proof has it.

**A wrong guess.** At first the proof itself was left alone, since allowing for such a lag costs `met`. Seed -5070249, on 84d78b74, then had a false one: a load of 2.5 kW lingered in the proof for half a second, and the sum crossed a target that power never reached. So a register with no enrolled lag, whose dead time seems over 0.5 s, may now have followed each order at once (`UnlistedLagTest`). Fleets that enrol a lag are not affected.

**Cost.** Wider bounds where power moves within a second of a target's due time or deadline. No command changes.

**Tests.** `LoadBeforeAnUnsureReadingTest`, and `ShortfallSizesTest`.

## Seen once, and not replayed

| seed | what showed | what is known |
| --- | --- | --- |
| 1410150 | A target's first verdict came 1.4 s after its deadline. | Two of its three replicas stood still at that deadline, and the third had woken 1.3 s before. [N183](N183-a-replica-that-lacked-the-target-assured-it.md) fits that, and is mended. |
| 1410138 | One alarm had two ids, 6 ms apart. | It began 0.7 s into a partition. That fits a deposed coordinator and its successor, each with a follower. [Another way to two ids](N179-a-spent-alarm-id.md) is mended. |

Neither replays on e146ade2.
