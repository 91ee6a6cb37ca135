# N7: A coarse meter that froze gave false `met` and silent misses

Found by: the outside review of 0.4.0.

**Showed.** A register repeats its last value from the moment that its battery stops. In 24 runs: 29 false `met`, 20 silent misses and 12 untold lapses.

**Cause.** Repeats counted as readings at the last call, though nothing had borne them out. A record bore a value out if it was within half of it.

**Fix.** `met` and `restored` rest on `Proof.byMetersAlone` only. From its last reading that is borne out, each unit widens both bounds by the whole range of its orders.
A record bears a repeat out within 3% and the meter's step, up to the last share of its time in which a loss could hide. Verdicts now stay open for 8 s,
so repeats must not come to count when a frozen meter thaws: a record that disputes them, or an unexpected next value, strikes them for good.
The old bounds only decide whether the notice is marked `awaiting_meters`. The proof's columns on the wire are unchanged.

**Tried.** Vouching only up to a record's start left steady units unread for up to 20 s. Striking from zero to the furthest order after every unexpected value
kept the real fleet unproved for 10 s after a derate.

**Tests.** `FrozenCoarseMeterTest` (17 of 18 failed), `ProofTest.butNotUntilItsRecordsBearItOut`, `StaysUsefulTest`.

**A limit that thawed with the meter.** A sweep then found one false `met`: a meter 4 s late froze for 8 s as its battery ran empty. The report that ended the freeze brought a reading of zero and a limit of zero.
The limit predicted the reading, so the repeats before it counted as borne out. Now a reading that comes with a fallen limit strikes them, and bounds the time since the last reading by the unit's orders
(`FrozenCoarseMeterTest.aMeterThatIsFourSecondsLate...`, `FalseShortTest.aLimitThatFell...`).

**Sweep.** 50,000 targets on new seeds, in 2,000 runs of 60 to 180 units: ideal, real, or with meters up to 7 s late, an eighth with shards, each with one or two faults that froze, drained, derated, delayed, tripped or ignored.
There was no false `met`, silent miss or untold lapse. Of 1,833 `short`, 21 were for targets that were reached [once stated limits rose](N10-short-by-bounds.md), and one for a target that had held for 0.15 s before it was lost for good.
Six of 2,463 `restored` came over 4 s into a new fault that late meters had not yet shown. A second sweep, after the last change to `short`, differed only in those figures: 32 such `short`, and none of another sort.

**Cost.** In the lab, seeds 101 to 105, of the targets that were reached, before and after:

| | targets | unmarked notices | marked | `met` by the deadline | `met` within 8 s of it |
| --- | --- | --- | --- | --- | --- |
| ideal, RegD, 1,000 units | 200 | 0, 0 | 0 | 200, 200 | 200, 200 |
| real, RegD, 3,000 units | 200 | 28, 22 | 157 | 193, 27 | 193, 197 |
