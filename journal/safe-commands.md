# Commands that are safe if nothing follows

0.3.0 overdrove quick units, and counted on the next revision to take that back. A coordinator lost just after a jump left 42% of overshoot in the lab. With 200 ms between nodes, the way back always came late.

| design | what it takes | outcome |
| --- | --- | --- |
| a command carries its way back | a second setpoint in the protocol, which today's agents would ignore | not built |
| the overdriven part gets short holds | holds under the fence window, and works only toward zero | not built |
| steering prices the path on which no move follows for 2.5 s | one more path in the solver | chosen (85d1ceb8) |

On `loss-of-coordinators`, 8 seeds of 1,500 units, the worst overshoot was 46.7% without that price and none with it, and delivery went from 99.1% to 99.6%. Energy error there rose from 7.4% to 7.7%. On RegD nothing changed.
Only the side away from zero is priced, since stopping short harms nobody.

The time from a plan to its commit is measured, as the median of the last three, and delays every move of the plan. Moves are at least two commits apart, and no revision is begun that the next target would have to wait for (5af12d38).
With both, all 100 targets that jumped at random were delivered with 200 ms between nodes.
