# O404: A target that only tripped units would have reached has no alarm

Found by: `OverloadedNodesTest`, seed 1000000014 at 64e9b15c4, where it replays. **It is open.**

**Showed.** A pool of seven units missed −5,628 W by 12%, and the target had only a notice that awaits meters.

**Cause.** This is from a print of each verdict. Two units had tripped 1.4 s before the target was due. The planner took silent units to keep their loads until their holds ended, which was 733 W, or over four bands.
It allocated 4,957 W to the others, and the true power was exactly that. With the held power the estimate reached the band, so the target was on track from 0.6 s on.
The next target was lower and came as the holds ended, so the pool never seemed short. The proof's bounds allowed for the silent units, and so neither proved nor refuted the target.

Nothing in that chain needs strain. It is the rest of [N220](N220-a-path-that-seemed-to-reach.md): no reading can show the miss until the units come back.

**A rule that was not tried.** A target that is reached only with over 1.5 bands of held power could have an alarm. That would be false in most outages of a maker's cloud, whose units do keep their loads.
Waiting until a unit comes back with a new boot would be right, but can be far too late for the target.

**Test.** There is none. Later steering gives the seed another course. In the lab, 150 runs of eight units that trip just before one higher target all had an alarm for each plain miss.
