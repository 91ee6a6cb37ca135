# I6: With `hold`, a master that only read fought an HTTP operator

**How it showed.** 2 of 20 HTTP targets got 409, and the last one was held for good.

**Cause.** A connection repeated whatever target was last.

**Fix.** It repeats only a target that has a setpoint's id in the log.

**Test.** `HoldTest.aTargetThatCameOverHttpIsNotHeld`.

**Cost.** A setpoint that a coordinator of 0.4.0 logged has no id, so only the connection that sent it holds it.
