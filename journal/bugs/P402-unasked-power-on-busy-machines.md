# P402: One pool gives over 3% unasked on busy machines (open)

Found by: the timed runs of the speed work.

**Shows.** `whole-target` on nine machines gave 4.2% at a9617d78c and 7.2% at f079366a0. In each run a simulator's host kept back about five of its eight cores for a while.
`crowded-sites`, on 8 vCPU beside five other drills, gave 0.46, 0.35 and 0.40% at a9617d78c, and 1.6, 1.1 and 5.6% at e48efd315, in turn. So that one may be a regression.

**Cause.** Not traced, and none of those runs' power files was kept. The mend of P309 cannot act in 238 of the 250 pools of `crowded-sites`, and the lab gives those pools 0.8% before it and 0.6% after. The lab has no processor, TLS or triage. The changes of those in that range are f32f19299, 23975e666, fc28da559 and 4e56ffbe7.

**Not mended yet.** The next step is to keep the history of such a run, and find its pool and second.

**Test.** None yet.
