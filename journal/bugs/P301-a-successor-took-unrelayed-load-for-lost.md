# P301: A successor took a third of its pool's load for lost, and gave it again

Found by: the sweep of 0.8.0 (cost 1), with no cause and no script.

**Showed.** A pool on a steady target was handed over from a starved node. The successor announced a lack of 15%, and power went to 111%.
In the lab, 2,400 real units whose nodes were starved for 14 s before a failover gave 12 to 16% unasked in 5 of 5 runs, and up to 19% if the strain went on.

**Cause.** A starved holder relays no reports to followers. The successor had last heard a third of the units when that began, and dated their silence from then.
So it took every later command for lost and their load for long gone, though the leader had heard and renewed them all along. It told them to stop and loaded others at once.

**Fix.** A planner counts on every command that it did not plan itself, as on those that it sends blind. Whoever planned it may have heard the unit.

**Test.** `UnrelayedUnitsTest`. The hard bound of P300 alone left 5 to 7% in 6 of 10 runs. With the fix no run has unasked power, and all targets are delivered.

**Cost.** Units that fell silent just before a failover get their substitutes up to one renewal later. `real-failovers` delivers 94.6% on 20 seeds, as before.

**Not traced.** The report's other case had no change of leader, and ran with a trial patch that shed no revisions: 41.4 MW were allocated for 36.4. The lab did not repeat it. That node was strained, so the hard bound now keeps such a sum within a band and 1% of the sold power.
