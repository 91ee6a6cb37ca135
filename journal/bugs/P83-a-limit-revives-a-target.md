# P83: A raised grid limit revived a target that had run out

Found by: a tester of the fixes.

**Showed.** A target of 100 kW was held to 20 by a limit, and ran out. The limit was raised during the ramp, and power rose from 18 to 98 kW. It took a schedule or shards.

**Cause.** [P26](P26-an-award-revived-a-target.md) kept the ramp's aim from rising. But that aim was far above what the units could give.

**Fix.** A ramp starts from, and stays under, what the last revision could place. That covers limits, and units that come back.

**Cost.** If units drop out during a ramp and nothing can cover for them, it stays at the lower power.

**Test.** `WhatHasEndedStaysEndedTest.norDoesPowerThatTheUnitsLackedAsItEnded`.
