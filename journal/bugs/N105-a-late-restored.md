# N105: `restored` comes late on real hardware

Found by: the audit's check `standing`, in a real pool of 120 units.

**Showed.** Two lapses had no `restored` within 8 s of their end.

**Cause.** It needs readings that prove the pool to be on its target, and so waits for the latest meter. The audit's two cases were not traced further.

**Not tried.** To give it by the estimate would be quick, but could be false. The alarm itself does end by the estimate.

**Test.** It is late and true, so it is [a figure](../../docs/figures.md#alarms): `StaysUsefulTest.aRealPoolIsSaidToBeRestoredWithinTwentyFiveSeconds`.
