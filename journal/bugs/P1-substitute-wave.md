# P1: The substitute wave overshot by a quarter

Found by: the outside review of 0.4.0.

**Showed.** A maker's cloud lost its units and kept its link: 25% overshoot. Links that failed after two trips gave 15%, commands that were 1.2 s late 8%, and a paused shard 12%.

**Cause.** The first two were taken for trips and replaced at once, while their holds ran. Late commands missed the [short windows](../decisions/short-windows.md) late in a period, so their units were taken for deaf and replaced, and the second copies then landed on top.

**Fix.** No unit is presumed stopped before its hold has ended. A recent trip still shortens the holds. Every revision gets its whole fence window, and the second copies are gone.

**Tests.** `CloudOutageOvershootTest`. Three tests that asserted a presumed trip now ask for cover at the holds' end, and for no overshoot.

**The paused shard.** It was replaced as its setpoints ended, though slow units deliver for seconds more: 7.3% on a slow fleet. A shard's run-down now includes what lingers of each tier's load
(`Planner.lingeringWatts`), which leaves 1.7% at most in 80 runs. [P2c](P2c-load-that-lingers.md) has its return. Test: `norWhileItsSlowUnitsComeToRest`.

**Late commands.** When 60% of the units got their commands 1.2 to 1.6 s late, power overshot by up to 9%. There were three causes.

| cause | fix |
| --- | --- |
| Load was taken off late units and given to others, as if those commands would come in the usual time. Commands that were taken for lost landed. | `StandingOrders` counts on the most that a unit's orders may bring ([P4b](P4b-units-that-follow-again.md)). That never takes load off units on probation: it ran away when it did, to 23% past zero. |
| A deaf unit was told to keep its load until its hold's end, and a late arrival lengthened that. It was also asked blind for power that others were on their way to give. | Its hold is sized for the latest arrival, and only silent units are asked blind. |
| The fence window widened, and narrowed again as soon as the late units were only probed. That voided the commands which took their load off, and power strayed by up to 16% in a wind-down. | It narrows only after 6 s without need. |

With delays of 1.2, 1.35, 1.6 and 2.5 s, and of 1.3 s on the way down alone, the worst of 60 runs is now 2%. Tests: `evenAtTheWorstPhase`, `norWhenTheyAreLaterThanTheFenceWindow`, `CommandDelaysTest`.

**All commands late.** When every unit's commands are 2 s late for 10 s, power falls to nearly nothing until the window has widened, and overshot on its way back: in 5 of 12 runs, by up to 10% (before: 9 of 12, 14%).
Each unit is steered as a prompt one until a command of its own has been timed. On the real fleet, with 60% of the units 1.3 s late, the worst of 12 runs is 3.0% (before: 13% in 16).
While the window is wide, [each revision is now harmless as the last](../decisions/harmless-as-the-last.md). Test: `norWhenEveryUnitsAre`.

**A jump as commands turn late.** Power could pass the target by 13% of what was sold ([P1d](P1d-standing-orders-in-a-fall.md)). Prompt units are turned against load that the late ones then drop sooner than foreseen.
While a quarter of the units are out of reach or on probation, [no load is set against them](../decisions/a-bound-on-opposed-loads.md). Power now only falls, and is about 5% of the sold power late at the deadline, which is told.
Test: `aFallToZeroAsCommandsTurnLateDoesNotPassIt`.

The forecast renews those units' holds, though their commands are void. Steering clear of what their lapse would leave took that fall's median from 10 to 8% of what was sold, with all 16 runs still failing, and was not kept.

**Silent units that hear (mended).** When the reports of 40% of a tight pool were lost and its commands arrived, 4 of 16 runs overshot by over 3%. The silent units were asked for all that the setpoints lacked, while slow ones still delivered part of it.
They are now asked for what the forecast lacks when they would answer. Taking that as 1.1 s left 1 of 16 runs, and 0.9 or 0.7 s none of 24, so it is 0.8 s. A run misses 0.6 targets, where it missed 2.1.
This was once taken back, since stated energy then moved by 1.2%. That was [a bug of settlement](M30-a-reversal-taken-for-not-following.md).
Test: `silentUnitsThatHearDoNotCarryATightPoolPastItsTarget`.

**Tried, and not kept.** With no probation for late units, 1.6 s gave 13.8%. Waiting out the whole window for every unit with late reports gave 10%.
Leaving such units their load gave 3.3% with every unit late, but 6.7% with 60% of them 1.35 s late, and cost up to five points more.

**Cost.** A maker's trip is outside the corridor for 3.7 s, where it was under 1.9 s, and repeated trips for 3.1 s, where they were under 2.3 s. A target that is due just as its coordinator is lost waits for up to the whole
window of 1.5 s, where it was under 0.45 s. With shards it waits 1.1 s, where it was under 0.7 s.
A lost shard of slow units is covered later. In runs of 56 s with two of five shards paused for 8 s, the real fleet delivers 72% where it did 84%, and a slow one 76% where it did 83%.
