# P1: The substitute wave overshot by a quarter (partly open)

**Showed.** A maker's cloud lost its units and kept its link: 25% overshoot. Links that failed after two trips gave 15%, commands that were 1.2 s late 8%, and a paused shard 12%.

**Cause.** The first two were taken for trips and replaced at once, while their holds ran. Late commands missed the [short windows](short-windows.md) late in a period, so their units were taken for deaf and replaced, and the second copies then landed on top.

**Fix.** No unit is presumed stopped before its hold has ended. A recent trip still shortens the holds. Every revision gets its whole fence window, and the second copies are gone.

**Tests.** `CloudOutageOvershootTest`. Three tests that asserted a presumed trip now ask for cover at the holds' end, and for no overshoot.

**The paused shard.** It was replaced as its setpoints ended, though slow units deliver for seconds more: 7.3% on a slow fleet. A shard's run-down now includes what lingers of each tier's load
(`Planner.lingeringWatts`), which leaves 1.7% at most in 80 runs. [P2c](P2c-load-that-lingers.md) has its return. Test: `norWhileItsSlowUnitsComeToRest`.

**Still open.** When 60% of the units get their commands 1.2 s late, which is at the end of the fence window, 4 of 8 seeds overshoot by 3 to 6%. Units whose commands come so late are put on probation, so their load is moved to the others.
That counts on the very commands that may miss the window. Test: `evenAtTheWorstPhase`, expected to fail.

**Tried for that.** With no such probation, four seeds had no overshoot at 1.2 s, but it grew from 1.0 to 3.5% at 1.35 s, and from 1.3 to 13.8% at 1.6 s. Waiting out the whole window for every unit with late reports made it 10%.
Neither was kept. Other delays show it too: 5.8% at 2.5 s, and 4.8% at 1.3 s on the way down alone. Not tried: leaving such units their load, and giving them no more.

**Cost.** A maker's trip is outside the corridor for 3.7 s, where it was under 1.9 s, and repeated trips for 3.1 s, where they were under 2.3 s. A target that is due just as its coordinator is lost waits for up to the whole
window of 1.5 s, where it was under 0.45 s. With shards it waits 1.1 s, where it was under 0.7 s.
A lost shard of slow units is covered later. In runs of 56 s with two of five shards paused for 8 s, the real fleet delivers 72% where it did 84%, and a slow one 76% where it did 83%.
