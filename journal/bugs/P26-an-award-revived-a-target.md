# P26: An award revived a target that had run out

Found by: a tester of the control room's tools.

**Showed.** A target of 100 kW was cut to an award of 20, and ran out. The award grew during the ramp, and a pool with shards or a schedule went from 22 to 90 kW. Lifting `limit_to_award` did the same.

**Cause.** Each revision was cut to the award of its own time, and the ramp was a share of that. Only a lone planner's wind-down refused to add load.

**Fix.** Once a target has run out, `Timeline.advance` lets neither its cut shrink nor its followed part grow. So no setting raises it either, nor a successor that dates it later.
Revisions of releases that logged no phase are read by the rule of their time.

**Cost.** None.

**Test.** `WhatHasEndedStaysEndedTest`.
