# S8b: A frozen power register became the baseline (partly fixed)

Found by: a tester of the fix of S8.

**Showed.** A register froze at 2.3 kW a second before a rest. Later setpoints were written on top of that, so the unit gave 2 kW and reported none. The pool gave twice its target, and said `met`.

**Cause.** The agent released the inverter before [its probe](S8-frozen-register.md) had a verdict, and took the unchanged value for the inverter's own control.

**Fix.** A release is a probe too. A value that had over 4% of the rating as delivery in it, and has not moved by the end of the settling time, is frozen.

**Test.** `StillRegisterTest.aFrozenOneNeverBecomesTheBaseline`.

**Tried.** Trying a frozen register again after five minutes, on a new baseline. That is this fault.

**A gap in this fix**, found by a tester of it: another setpoint before the rest cleared the note, and the power doubled as before. The note now stays until the value changes (`norIfAnotherSetpointCameBeforeTheRest`).

**A freeze at rest**, or before the agent starts, looked like a steady house. Two changes end its false `met`:

- The agent nudges a value that has not moved since a rest, though it shows no delivery. Toward zero any battery can follow, so a register that does not is frozen (`norOneThatFrozeAtRest`, `norDoesOneThatFrozeBefore*`).
- That takes 12 s of load. So from the first command until the reading moves, `UntriedBaseline` lets such a unit count as anything in a proof (`ProofTest.theSmallestLoadOnSuchAUnit*`).

| rejected | why |
| --- | --- |
| A nudge at rest, before a still value is first taken | It steers a battery with no command. On a frozen register it causes the same unseen power, at a time that the pool does not know of. And the register can freeze just after it. |
| Taking a value near zero for frozen once it has answered neither way | So does a battery that sleeps, or has a minimum power. It would be out until its house moved it, as in S8's second bug. |

**Tried: a nudge both ways near zero**, since a battery may be full or empty. It replaced a next setpoint that the battery could have given (`anEmptyBatteryChargesAtOnce`).
And a tester of it found that a sleeping battery then never woke (`noNudgeKeepsABatteryFromWaking`). Near zero, a load is now only raised to 4% of the rating.

**Open.** A register that freezes near zero is never called frozen (`norOneThatFrozeNearZero`, expected to fail). It proves no target.

**Cost.** If a register has no noise, and the house draws just what was asked as the setpoint ends, the unit is out until the house changes.
A sound unit whose load is too small for its register gives 4% of its rating once, after 7 s: less than its baseline, or more if it stood still. Until then a small pool's targets can be `unconfirmed`, as they are while a battery that is full, empty or asleep has a load, and a register without noise.

**Since 0.5.0.** What this page leaves open is [mended, stated as doubt or a stated limit](../decisions/second-source.md).
