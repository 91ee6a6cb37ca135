# P1: The substitute wave overshot by a quarter

**Showed.** A maker's cloud lost its units and kept its link: 25% overshoot. Links that failed after two trips gave 15%, commands that were 1.2 s late 8%, and a paused shard 12%.

**Cause.** The first two were taken for trips and replaced at once, while their holds ran. Late commands missed the [short windows](short-windows.md) late in a period, so their units were taken for deaf and replaced, and the second copies then landed on top.

**Fix.** No unit is presumed stopped before its hold has ended. A recent trip still shortens the holds. Every revision gets its whole fence window, and the second copies are gone.

**Tests.** `CloudOutageOvershootTest`. Three tests that asserted a presumed trip now ask for cover at the holds' end, and for no overshoot.

**Still open.** The paused shard. Its holds are taken to end without the units' delay, and it gets its share back while the others still carry it.

**Cost.** A maker's trip is outside the corridor for 3.7 s, where it was under 1.9 s, and repeated trips for 3.1 s, where they were under 2.3 s. A target that is due just as its coordinator is lost waits for up to the whole
window of 1.5 s, where it was under 0.45 s. With shards it waits 1.1 s, where it was under 0.7 s.
