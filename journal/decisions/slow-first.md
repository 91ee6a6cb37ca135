# Slow units first

## The problem

A quick maker that trips takes its load with it, and leaves fewer quick units to cover. The reserve moved just enough load to slow units for cover, and only once a target had lasted 25 s.
A review tried loading slow units in full under any high target. That gained five points in its tight pool, added over a third to travel, and overshot by 44% on `all-slow-sharp`.

## Options

Delivered in %, and travel, on seeds from 101 with 800 units. The first three rows have six seeds, and the last ten.

| under a high target that has lasted 8 s | `loss-of-makers` | `real-losses` |
| --- | --- | --- |
| as it was | 78.6, 3.47 | 85.3, 3.99 |
| slowest first, wherever any reserve is needed | 80.0, 3.38 | 84.5, 4.44 |
| the same, three times as fast, and with the sum of setpoints left free | 80.5, 3.35 | 84.3, 4.36 |
| **twice what cover needs, if the signal has not jumped for 25 s** | 80.9, 3.34 | 84.9, 4.24 |

Four times what cover needs gained no more. On seeds 501 to 510, which nothing was tuned on, the chosen rule gives 80.3% against 78.7, and with evidence 91.4 against 91.0.
Travel falls, most in `loss-of-quick-makers`: from 2.74 to 2.33.

## What the traces showed

- **The wear is on real hardware**, which gains nothing. Its trips and derates strike at random, and load behind a late meter is lost unseen for seconds. So the rule needs three quarters of the pool's power on prompt meters.
- **The 44% was not seen again.** In 18 seeds the worst was 27.5% with slow units always first, and 21.6% without. In the two runs that were read, the target jumped from high to nearly zero, and power was still coming down when
  the corridor closed. That is measured against a tenth of what was sold. Load on the slowest tier can only make it later, so a signal that jumps gets no plateau.
- **It does nothing for a slow maker's trip**, which keeps the pool outside for 7 s: over 2 s of holds, 1 s of dead time, and the presumed run-down. That is why 84% is missed.

## Tried and left out

| change | gain | loss |
| --- | --- | --- |
| Steer for what counters show missing, beyond a quarter of a band, under a steady target | None beyond noise: 85.5 against 85.3 on `real-losses`, and 99.8 either way on `real-everyday` | `real-late-counters`: 86.4 against 88.5 |
| Aim half a band high for ten minutes after a trip | None | A target in each silence, and `met` falls from 79 to 55% |
| A link watchdog of 0.75 s, on quick units | 2.4 points on `loss-of-makers`, 0.7 on `real-losses` | 5.2 on `real-blinks`, which overshoots by up to 6.6%, 2.4 on `blinks`, 2.7 on `stalls-down` |
| The same, only after a trip, with slow units first | None | Half a target in a quick maker's silence |
| The same, always, on slow units | 3.1 and 1.8 | 8.8 on `real-blinks` |

The watchdog's effect was modelled in the simulator and the planner, on six to twelve seeds. Its messages were not built. A link is steady until it first blinks, so a rule for steady links cannot spare it that blink.

Four special cases were also turned off, one at a time, in eight families on ten seeds. All stay. Without `Ringing`, `each-ringing` loses 7 points. Those families do not miss the others.
But `Clearance` guards awards, and the lead lowers [the energy error](steering.md), and the gate measures neither. `Trim` may be needless: the whole gate has not been run without it.
