# P35: A lone unit is told to charge as its target falls to zero

Found by: a developer of the site's agent.

**Showed.** A pool of one home was commanded -1,980 W as its target fell to zero. 0.6.0 does so too.

**Causes.** Steering braked a slow unit by a load the other way. In the wind-down, the load that catches stray power swung by up to 2.4 times the sold power.

**Fix.** [The bound on loads](../decisions/a-bound-on-opposed-loads.md) holds for both. It showed another fault: a unit kept its whole load if its least load the other way was too much. It now stops.

**Cost.** None was seen: 78% of a lone unit's targets are delivered either way.

**Test.** `TinyPoolsSettleTest`.
