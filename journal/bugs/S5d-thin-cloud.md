# S5d: Under a thin cloud a hybrid with a small setpoint recorded nothing

Found by: a developer who tried to break fixes that others had made.

**Showed.** With a setpoint of 200 W and 280 W less sun, the records had 12 kJ for a true 27. That could last until the next baseline, up to 300 s.

**Cause.** [S5c](S5c-clouds.md) recorded what the battery made up for the sun only from 300 W on. Less than that is still more than a small setpoint explains.

**Fix.** It is recorded whatever its size. The 300 W decide only whether the baseline is taken anew.

**Test.** `HybridTest.aThinCloudIsRecordedToo`.

**Cost.** A hybrid whose battery power has the wrong sign can have wrong records under setpoints too small to be released for.
