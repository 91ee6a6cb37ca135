# S22: A ceiling that no reading under load showed

Found by: a tester of the fix of [S12](S12-curtailed-sun.md).

**Showed.** With a real agent and node. A discharge ended near the inverter's own limit on feeding in, and the sun then rose: 19.9 Wh were billed for a true 3.6. Or an oven went off under a charge, so that the sun would have been turned down without it: 9 targets were falsely `met`.

**Cause.** No register has the limit, or the sun that the panels could give. The agent took a sun that stood still for one that was free.

**Fix.** `Headroom` is sure only of a power that the AC terminals and the site have lately been seen to give. A charge is in doubt as far as the site would export more than at its last rest.
A discharge that stands at its own peak is lowered a little, and is sure while it stays below that peak. With no believed site meter, a load in the sun is in doubt. See [the decision](../decisions/unseen-ceilings.md), which also has what no agent can see.

**Tried.** Doubting a return to the peak only if the sun brought it. A real node raised the setpoint by just what had been taken off, and one `met` was still false.
Sparing a hybrid that follows its house: a tester of this fix filled its battery, and got 18 false `met`.

**Cost.** A hybrid gives 50 W less, or 0.5% of its rating, under a steady discharge in the sun. Under a charge, one that does not follow its house rests whenever an exporting site's house draws 300 W less. With `--own-control none` and no site meter it proves nothing in the sun.

A discharge that stands exactly at the limit is doubted and rested even under a cloud: such a lone unit reached 9 of 23 targets.

**The new peak.** At first the seconds in which a discharge makes a new peak were not doubted. If that peak lay just at the limit and the sun came out, a `met` was false.
A site with no limit and no more sun has the same readings then, so every discharge is now in doubt until it is below its peak.
Lowering it as soon as it arrives was tried, and failed: a peak must stand for 1.2 s to be told from a wrong refresh.

That costs a new peak's proof about 3 s. Far from any limit, a lone real agent got 14 `met` of 39 under a sine, where it got 22, and 10 under steps, where it got 16.
Its bounds went from 15 and 10% either way to 48 and 35%. A steady load is in doubt for about 7 s of 120, or 13 with a late site meter. The worst of 300 runs had 21: [X27](X27-a-late-site-meter-doubts-a-discharge.md).

**Test.** `FeedInLimitTest`, and the last two of `CurtailedSunTest`.
