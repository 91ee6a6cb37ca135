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

**Left.** The 4 s in which a discharge makes a new peak are not doubted, since no rising target could then be proved. One test of that is expected to fail, and one holds the bound.

**Test.** `FeedInLimitTest`, and the last two of `CurtailedSunTest`.
