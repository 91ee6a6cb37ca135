# P80: A starved pool counted on a cut that was never sent

Found by: the author of [triage](../decisions/triage.md), with 150 pools at half their processor.

**Showed.** One pool gave 428 kW for a target of 377, which is 10% of what it had sold.

**Cause.** A revision moved load from one maker to others, and was dropped on its way to the socket. The next target came under 0.8 s after its commit.
That target's revision carried the rises, which `Restraint` took for loads that the units already had. It did not repeat the cuts, which it did only after 0.8 s.

**Fix.** In a starved pool, any revision with a command repeats every cut that no report has confirmed. One that cannot be repeated counts as not made.

**Cost.** A few more commands.

**Test.** `LostRevisionTest`. Dropping every second revision in the lab did not show the fault in 128 seeds, since those revisions moved little. So the test makes the lost revision itself.
