# X307: A plain overshoot behind late meters has no alarm of its own (open)

Found by: the sweep of 0.8.0.

**Showed.** Behind late meters and beside a few silent units, a target that power passed by over one and a half bands often had no alarm that named it. That was so for 44 of 58 overshoots, against 3 of 47 shortfalls.

**One cause, which is mended.** `Verdicts.likelyGapWatts` let the middle of the readings count only for a shortfall. That was meant for weak units, and was wider than its reason, as [N220](N220-a-path-that-seemed-to-reach.md) says.

Meters that may read 6% low move the middle by 3.2% of the target at most. So an overshoot counts once the middle is 0.4 bands beyond that, which is 1.46 bands at the usual band. A target of zero needs 0.9 bands, as a shortfall does.

`VerdictsTest.andSoDoThoseWhoseMiddleIsAsFarPastIt` shows that. The gate's `weak` and `each-meter-gain` have no more false alarms than before.

**The other, which is open.** The sweep's script still had 22 of 29 overshoots with no alarm. Its units give 6.2% more than their setpoints. A proof takes that for meters that read high, and keeps its lower bound at the setpoint. So the middle is only half as far off as the readings.

**A fix that is not in yet.** [A patch](../patches/high-readings-at-their-word.patch) takes a unit that meters over 4% beyond its setpoint at its word for an alarm, though not for a proof. The script then has 2 of 27 with no alarm, and passes.
False alarms stay as they are in `real-calm`, `real-tiny-pools`, `each-meter-gain`, `each-ringing` and `bad-instruments`. It can change the notices of seeded runs, and the rest of those have not been run with it.

**Test.** `UnitsThatGiveTooMuchTest`, marked.
