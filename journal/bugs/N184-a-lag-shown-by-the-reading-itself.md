# N184: A target was `met` by a load that had already ended

Found by: seed 112 of the node world, on 9521bf44.

**Showed.** A target of -8.8 kW was `met`, and power never passed -7.2.

**Cause.** One unit's meter was 1.15 s late, and the fleet table did not say so. [N176](N176-fresh-seeds-with-false-bounds.md) allowed for such a lag only once the dead time seemed over 0.5 s.
The first fix asked that again after a reading that was far off its prediction. It left every lag that had not been learned yet.

**A second cause.** `UnlistedRegistersTest` sends three new units anywhere, and holds each deadline's proof against true power. It showed that the lag was the smaller part.
A register may show samples, and the proof took each for a mean. So it carried the reading on past anything that the unit was told, even with no lag at all.

**Rule.** For a register with no enrolled lag, in `UnlistedRegister`:

- On both sides of a reading that misses its prediction by more than noise, power may have been at anything that the unit was told.
- An order may have been followed at once, for as long as the readings do not rule out such a lag.

Both count as a deviation of the unit's own, so they cover one unit in full and add up as squares in a pool. A lag that has been learned stays a bound, since a kind shares it.

| rule | false proofs of 72,000: means, late | samples, late | samples, prompt | `met` in `each-meter-1s` and `-2s`, % |
| --- | --- | --- | --- | --- |
| Before | 96 | 366 | 1,067 | 100 |
| A bound for any lag that is not ruled out | 43 | 265 | 1,044 | |
| A bound of 1.7 s for every order | 37 | 215 | 957 | |
| The second row, and bounds beside each surprise | 0 | 0 | 0 | 56 |
| A deviation beside each surprise, alone (of 60,000) | 6 | 0 | 0 | 98 |
| **Both as deviations** (of 60,000) | **0** | **0** | **0** | **96** |

**Cost.** Those two families have prompt registers of means and enrol no lag, so their baseline of `met` falls by 4 points. A fleet that enrols a lag is not affected, and no command changes.

**A third cause.** On fresh seeds, 15 of 960,000 proofs were still off by over 1% of the pool's rating, all behind late samples. Bounds in place of deviations did not end that.
In each one that was traced, the unit's response had learned to ring. The mean of an overshoot then matched the late sample, so nothing surprised, and the proof took the overshoot for power.

So power may also have taken any course where the response has it beyond all that the unit had been told by then.

| rule, behind late samples | false proofs | windows with a proof, % |
| --- | --- | --- |
| Before | 15 of 720,000 | 46.8 |
| Beyond every setpoint between the two readings | 1 of 1,440,000 | 46.7 |
| **Beyond every setpoint up to that reading** | **0 of 1,440,000** | **46.7** |

That costs `each-meter-1s` another 0.5 points of `met`, and `each-meter-2s` 0.2.

**Left.** A register of samples whose lag *is* enrolled is still taken for one of means, and was not tried.

**Tests.** `UnlistedRegistersTest` and `UnlistedLagTest`.
