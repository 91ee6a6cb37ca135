# P7c: Sound units were still listed as not following

Found by: a developer, while fixing or checking related bugs.

**Showed.** On eight new seeds, about 50 of 4,000 sound real units were listed at some time in 4 minutes, many of them to the end.

**Cause.** One reading on the way to a new goal was evidence, though the unit was only slower than was thought. So was a stall from which it later started.

**Fix.** A unit must have had the time to settle, have fallen back, or never have stirred. A start takes back its failures at zero. Steering is unchanged.

**Tried.** Also asking that a unit which never stirred should have settled left 15, but listed only 9 of the 28 real units that had been found never to follow.

**Second fix.** That left 22 listed at some time on those seeds, in 110 s. Most slept when first asked, and got no load again. Behind a late meter a unit at zero is now listed only by an [exam](P7d-never-listed.md), and one under way only if it fails twice.
With a prompt meter, a pause that none of its kind has ended yet, or a minimum that it may have, is no evidence. None of the 4,000 is listed at any time.

**Tests.** `TroublesAreTrueTest`.

**Still open.** With prompt meters and a minimum of 900 W, up to 10 of 200 sound units are listed, where 14 were. Their kind's minimum is learned wrongly from single readings, and passing through it looks like a failure under way.
Ruling out failures at a goal under any possible minimum removed only those of the first minute. `norAPromptOneWithAHighMinimum` is expected to fail.

**Cost.** A unit with a late meter that fails from the start is listed after minutes, where about half were within one.
