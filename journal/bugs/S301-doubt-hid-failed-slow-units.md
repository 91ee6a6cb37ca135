# S301: Any stated doubt hid failed slow units

Found by: the sweep of 0.8.0 (verdicts 2).

**Showed.** Half of 40 slow units gave nothing, and their agents stated a `doubt_w` of 100 W. The pool gave 63 kW for 120, with no alarm and no listed unit.

**Cause.** `SlowUnit.read` passed over a reading under load unless its doubt was 0.

**Fix.** A doubt makes the reading a range. The unit has failed if even the end of that range is under half of its setpoint. Otherwise its estimate and its gain move just as far as the range requires.

**Test.** `SlowUnitsTest.soIsOneWhoseAgentStatesADoubt`.

**Cost.** None was measured. With no doubt the rule is the same as before.
