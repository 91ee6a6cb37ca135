# N10l: With a long deadline, targets that power had reached were called `short`

Found by: a tester of the core.

**Showed.** With `deadline_ms` at 20 or 30 s and no fault, 1 to 4 of 40 targets got a `short`. One was by 315 kW, for a target of -58 kW that power had reached after 1.2 s.

**Cause.** A proof goes back 16 s, and bounds that covered only the end of a deadline were taken for all of it. By then power had followed later targets.
A planner also kept only 128 targets, so one with more than that within its deadline was forgotten before its verdict, and left the corridor too soon.

**Fix.** Bounds rule nothing out for a span whose start they do not cover. Such a target is `unconfirmed`, sized by the forecast's closest approach, or a band.
One beyond the units' stated limits is `short` only if this replica has bounds or a forecast for all of its time. Targets are kept until their verdict is over.

**Test.** `ManyOpenTargetsTest`.

**Cost.** With a deadline over 15 s, a miss that only readings show is `unconfirmed` at its last call, and just as early. If it lasts, the standing target's `short` follows.
