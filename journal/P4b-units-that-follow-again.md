# P4b: Units that follow again come on top of their substitutes (open)

**Showed.** In the audit, units that had stopped unannounced followed again after 10 s, and the pool gave 467 kW for a target of 410. In the lab, 40% of 120 real units that ignore their setpoints for 3 s
overshoot by 4 to 19%, on four seeds of four. After 10 s it is 1.2% at most there, so the audit's own case is not reproduced.

**Cause, as far as traced.** A unit keeps its setpoint until its meter shows that it has failed. Behind a late meter that takes seconds, and the readings go on showing nothing after it has started again.
So slow substitutes are on their way as it returns, and the setpoints sum to a quarter over the target.

**Fix.** None was tried.

**Test.** `CloudOutageOvershootTest.norDoThoseForUnitsThatSoonFollowAgain`, expected to fail.
