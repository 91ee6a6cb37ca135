# M210: An owner's true energy lay outside its bounds, behind a late meter

The node world found both, once steering had drawn its seeds anew. Each seed passes with its fix, which only widens bounds.

| seed | what happened | fix |
| --- | --- | --- |
| 163 and 4000000026 | A unit's last hold ran out, and no record followed. The last 0.2 s that its late meter had yet to show, 150 J, were in no record and no doubt. The fall's least doubt was cut to the length of its model, which seems to have had no lag. | A last fall that is modelled in under 0.1 s has 0.3 s. Doing so for every last fall widened a flapping pool's bounds from 1.28 to 1.36%. |
| 2000000012 | A load of 10 kW stood for 82 ms. A meter that is refreshed once a second sampled it, so the zero after it recorded 12 kJ for 0.8. | A zero that ends a load of under a second from rest has in doubt what it shows beyond that load, up to the rest of the second, unless its counter is prompt and sure. |

## A brief load between two others

This was first only reasoned, and then shown with the agent alone: 80 s of loads, one in four of them brief, behind meters that are refreshed every 1 to 5 s and counters that are 2 or 5 s late or in whole Wh.
In 93 of 21,600 runs the records were further from the truth than their doubt, by up to 34 kJ of 114. A prompt and fine counter had none. Readings that stand in for a counter have 3% in doubt, and the agent knew that its total had left the counter, but never said so.

| the unit has | fix | test |
| --- | --- | --- |
| A late or coarse counter | After 10 s of rest no counter is late any more. The agent then states what the two differ by, beyond its doubt so far (`RestCheck`). No run is outside now, and the mean doubt rose from 10.02 to 10.06%. | `SampledLoadsTest` |
| No counter | The statement doubts a setpoint that stood for under a second beyond both its neighbours. | `SampledPeakTest` |

An account for each rest by itself, and adding a digit of 10 Wh to the error, each widened a sound coarse counter's doubt past `CoarseCounterTest`'s 8%. So an account lasts five minutes, and only a digit of 1 Wh is added.

**Left.** With no counter, a register that keeps a sample for over a second is believed beyond that second. A unit that never rests for 10 s is not compared with its counter in this way.
