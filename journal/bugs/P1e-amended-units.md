# P1e: A change of a unit's row made the planner forget its load

Found by: a tester of the fix of P1, by reading.

**Showed.** The maker, ratings, capacity, `meter_lag_ms` or `command_gap_ms` of 40% of 300 loaded units is changed. Power overshot by up to 23%, and by 26% if a maker's units were silent then.
One run in four on real hardware had a false `short`, and with silent units a false `met` too.

**Cause.** The planner took such a unit for a new one. Until its next report it counted as at rest, both for steering and in the proof, though its setpoint was in force.
Its ceilings and the health of its meter were forgotten too.

**Fix.** `TrackedUnit.amend` changes only what was enrolled. Commands, link, readings, ceilings and the learned response stay.

- A lower rating bounds what is asked from then on. The forecast keeps the setpoint in force until it is replaced, which is at once, even for a rationed unit.
- After a change of lag, the time up to the next reading is bounded by the unit's commands. Its response is learned anew if the change is beyond the doubt of its dead time.
- A unit of another kind learns its minimum, rest and sleep anew.

A unit that has reported what cannot be true is still tracked afresh. The proof counts it as anything until its commands have run out.

**Test.** `AmendedUnitsTest`. In 128 runs with eight sorts of change, the worst overshoot is now 1.6%, and no verdict is false.

**Cost.** A battery that is swapped under the same name starts from its predecessor's response, and keeps its ceilings until a retest.
