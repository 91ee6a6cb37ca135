# Following a unit through a late, stepped meter

0.3.0 took every report for an instant reading, twice a second. On real instruments it took the units for broken: 0% delivered
with meters that refresh every 2 s, and under 4% with reports every 2 s.

## The design

Each reading is dated, used once, and compared with the mean that the unit's response predicts for the same span. The response
then carries it on to the present. Steering sees the same row as before, so it needed no change to go from 0% to 100% on slow
meters and slow reports.

| option | outcome |
| --- | --- |
| Differentiate the energy counter in the records, which the simulator gives with no lag or step | Not built. Real counters step by 10 Wh, which is 7 s of a home battery. It would have been a gain on the simulator only. The counter serves only as a sign of life. |
| A second-order response, for ringing | Not built, since the forecast sums first-order filters. Ringing is noise. With 30% overshoot on every unit that gave 88% in pools of 1,000, and 97.6% in pools of 5,000. |
| A filter for each unit under one for its kind | Chosen. A unit that is read every 5 s has two readings when scoring starts, and its kind has hundreds. |
| A survival curve for the time to wake | Not built. A minimum power is not a time, and one vote for each unit on "more than" and "less than" serves both. Votes for each reading would let a few broken units outvote a kind. |

## Wrong guesses

| guess | what happened | now |
| --- | --- | --- |
| A reading 4.5 deviations under its prediction has fallen short | With a 1 s cycle, 493 of 2,000 healthy units had a ceiling. Then the noise was learned, the deviation grew, and a drained maker went unseen for 12 s. | It is short if neither a slow nor a quick response explains it, less a third of the last move. 4 to 12 of 2,000. |
| The filter can be left to explain anything | A unit that did nothing became one with an 8 s time constant, always just about to move. It was never named. | A unit that stands still for 3.5 s has failed, and teaches nothing. |
| A first reading of over 20 W shows a unit to be awake | That is the meter's noise, so many sleepers were taken to be awake. | At rest only the baseline counts. |
| A pause of unknown length is 1.4 times what has been seen | What has been seen is up to 8 s old, so the forecast always expected the unit at once. | Up to 12 s more. |
| Half a span is the least wrong for an old agent's register | 61% delivered on a 2 s mean. Half a second of bias is too much either way. | A mean, until the kind shows readings that no mean could give: 100%. |
| Failed units can all be retested after 8 to 16 s | Behind slow meters that was a hole of half a band for 25 s. | Spread over 8 to 48 s, and each success lets two more go. |
| A unit's last move excuses a reading that is off either way | A drained maker behind slow meters was learned as noise, and overrated by a band for 30 s. The brief's three failures gave 83% on the real fleet. | A move away from zero excuses little: 92%. |
| A meter that turns back by a few watts shows its noise | One without noise does that when its setpoint does. At a steady limit it was then taken for frozen, and power sawed by 40%. | Only turns at a settled setpoint count. |
| More noise in the filter would help noisy kinds | Aiming at a quarter of the measured misfit took the real fleet from 100% to 96.4%, and ringing from 88% to 80%. | The measured misfit. |

All figures are the lab's, from one or two seeds.

## Cost

The aim was 120 to 200 ns a report. It went the other way: replaying the calls of a pool of 20,000 on a busy machine gave 730 to
960 ns, against 440 to 620 before. Nothing is allocated. A third is waiting for memory, since a unit is a dozen objects, and the
rest is spread thin. Learning from only one moving reading in four changed little. Flat rows are the next step, and were not built.
