# Coarse steps

## The problem

Some inverters cut a setpoint down to a multiple of a few hundred watts. What is cut off looks like a weak or failing unit, so it gets a wrong gain or a ceiling, and the next setpoint is cut down again.
The simulator only rounded total power to the nearest step, which averages out. `sim_setpoint_step_w` now cuts setpoints down.

## Options

Delivered, in %, with steps of 300 W, on seeds 101 to 112.

| | 60 units, steady | 60 units, jumps | 24 units, smooth |
| --- | --- | --- | --- |
| as it was | 71.8 | 67.6 | 87.4 |
| setpoints keep to the step, and the planner is told it: the most that learning can give | 99.9 | 99.2 | 97.7 |
| learned by kind, from five readings that the unit's gain does not explain | 91.2 | 90.5 | 90.2 |
| from any five | 95.8 | 95.5 | 93.6 |
| from any three | 97.7 | 96.1 | 93.8 |
| **and each unit then forgets its ceiling and its gain** | 97.6 | 96.7 | 94.9 |

The last row hardly changes delivery, but raises `met` in the first column from 70 to 92%. Leaving out what the gain explains was meant to keep weak units from passing for stepped ones.
That was a wrong guess: the gain has by then learned the step.

## Limits

- `each-setpoint-step` has four pools of 240 units in all, and a signal that jumps. On seeds 501 to 510, which nothing was tuned on, it goes from 73.1 to 93.1%. **That is short of 95%**, and four runs in ten still overshoot by over 10% in some pool, where five did.
- With steps of 500 W the three columns give 96.8, 91.7 and 92.0%, from 53.2, 62.0 and 77.6. The worst overshoot after a jump was 45%, where it had been 29%.
- Only multiples of 50 W from 150 to 500 are tried. A large unit's noise hides them.
- Test loads do not keep to the step.
