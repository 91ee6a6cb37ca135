# P240: A renewal that came just as a silence began was delivered twice

Found by: a run at full size, in which one pool gave 5.1% unasked. That run's traces are lost. In the lab, 2 of 600 small pools on crowded nodes gave 5.0 and 4.8% in a maker's outage.

**Cause.** A silence was dated by single units' last reports. A renewal that left around then could be taken for lost though it had come, and its load then outlasted the forecast by 1.75 s. That was traced in other pools of the same runs, and is only likely for the one at full size.

**Fix.** The maker's last word and its first missing one date the silence. Any command that may have come by then is counted on, and so is a large load whose cut may not have. [The decision](../decisions/worst-case-of-a-move.md#a-makers-outage-in-small-pools) has the figures.

**Tests.** `CrowdedOutageTest`, and the gate's `crowded-outage`.
