# X307: A plain overshoot behind late meters has no alarm of its own (open)

Found by: the sweep of 0.8.0.

**Shows.** Behind late meters and beside a few silent units, a target that power passes by over one and a half bands often has no alarm that names it. That was so for 44 of 58 overshoots, against 3 of 47 shortfalls.

**Cause.** `Verdicts.likelyGapWatts` lets the middle of the readings count only for a shortfall. That was meant for weak units, and is wider than its reason, as [N220](N220-a-path-that-seemed-to-reach.md) says.

**Not mended yet.** No fix was tried.

**Test.** `VerdictsTest.andSoDoThoseWhoseMiddleIsAsFarPastIt`, marked.
