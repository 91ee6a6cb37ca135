# Fitting a kind's response

The real fleet lost targets whenever many homes moved far at once: at a sharp step, as a silent maker's holds ran out, and in the first 20 s of a cold start.
Plots of true against estimated power, by maker, showed that steering did as it was told. The estimate was off by up to six bands.

Figures are the lab's, on 8 pools of 1,200 units (440 targets, so a point is noise), with RegD unless the signal is sharp.

## What was wrong

A Kalman filter for each unit stood under one for its kind. Both started from a quick inverter, and kept their first mistakes.

| maker | true ramp limit, of nameplate a second | learned after 80 s |
| --- | --- | --- |
| m1 | 1.0 | 0.37 |
| m2 | 0.8 | 0.26 |
| m3 | 1.0 | 0.25 |

Small moves never reach the ramp limit, so nothing corrected it, and it soaked up the misfit of the inverter's cycle. Ringing behind a late meter was not modelled at all.

## What was tried

| estimator | calm | sharp | outages |
| --- | --- | --- | --- |
| as it was (30fed920) | 99.1 | 92.1 | 95.9 |
| a weaker tie between dead time and ramp | | 91.6 | 97.5 |
| the ramp frozen until the dead time is known | | 86.1 | 85.7 |
| ramp times tau as the term, in place of the ramp | | 93.0 | 98.4 |
| and each unit's recent surprises added to the forecast | 0.9 worse | 0.7 worse | |
| and a second-order response, its damping learned by a filter | 98.2 | 90.7 | |
| **told the truth**, and learning nothing | 100 | 96.4 | |
| started at the truth, with both filters | | 92.7 | |
| started at the truth, with only the units' filters | | 96.4 | |

The last three rows decided it. A right mean for the kind was worth all that was missing, and the kind's filter walked away from the truth even when it began there.
None of the losing variants was committed.

## The design

The kind's filter is gone (c3e8ba8d). A kind keeps up to 64 episodes: the raw commands and readings of one unit for 10 s after it was moved from rest. A pattern search
fits dead time, settling time, ramp, gain, damping and a short rest to them, one round at a time. It found 17% and 27% of overshoot for a true 20% and 30%, within 10 s. A true 10% behind
a 1 s meter is found only in some pools. Dead time and settling time keep their first-order meaning for a kind that rings, so that nothing else had to know.

At first the fit made calm pools worse (96.6%). The old filter had hidden sleeping units in a settling time of 7 s, and now nothing did. Three things mended that, and calm came to 100%:

- A unit that has not left zero well after its kind's dead time has stalled, whatever its own filter might excuse.
- A sleeper was woken with 60 W. No meter shows that, and under a minimum power it dozed off again, so a third of some makers stayed unusable. It now gets about 600 W.
- An episode that begins idle counts only once the unit has moved. Without that, a pool that started asleep behind slow meters was fitted with 4 s of dead time, and delivered 41% against 71%.

## What is left

Sharp misses are now mostly jumps to a target near zero, where the band is 0.3% of sold power and the homes' cycles alone scatter by more.

Random mixes of eight makers were tried too (44 pools of 200 to 1,200 units, every column drawn for each maker). None collapsed. They delivered 97.9% on RegD and 90 to 91% through the three failures.
The worst, at 58 to 75%, have hardly any quick units and lags of 4 s, which is all that the forecast looks ahead. These did not help them: loading slow tiers faster when the quick ones are crowded,
and treating deadlines as sooner for slow fleets (90.5 and 90.4 against 90.8%).

## Wear

The worst 1% of the real fleet were not homes but the three to five quickest units of each pool. They formed a tier of their own, took up every other tier's remainder, and hovered about zero.

| five stretches of 20 minutes, 300 units | turns an hour, worst 1% |
| --- | --- |
| before | 50 |
| no tier turns against the target unless that is safer | 45 |
| and the tier with most pull takes the remainders (c6028653) | 36 |
