# S8b: A frozen power register became the baseline (partly fixed)

Found by: a tester of the fix of S8.

**Showed.** A register froze at 2.3 kW a second before a rest. Later setpoints were written on top of that, so the unit gave 2 kW and reported none. The pool gave twice its target, and said `met`.

**Cause.** The agent released the inverter before [its probe](S8-frozen-register.md) had a verdict, and took the unchanged value for the inverter's own control.

**Fix.** A release is a probe too. A value that had over 4% of the rating as delivery in it, and has not moved by the end of the settling time, is frozen.

**Test.** `StillRegisterTest.aFrozenOneNeverBecomesTheBaseline`.

**Tried.** Trying a frozen register again after five minutes, on a new baseline. That is this fault.

**A gap in this fix**, found by a tester of it: another setpoint before the rest cleared the note, and the power doubled as before. The note now stays until the value changes (`norIfAnotherSetpointCameBeforeTheRest`).

**Open.** A register that freezes at rest, or before the agent starts, looks like a steady house, and one that does not answer a setpoint like a battery at its limit. `norDoesOneThatFrozeBeforeTheAgentStarted` is expected to fail.
A nudge in both directions before a still value is first taken as the baseline would tell them apart. That was not tried.

**Cost.** If a register has no noise, and the house draws just what was asked as the setpoint ends, the unit is out until the house changes.
