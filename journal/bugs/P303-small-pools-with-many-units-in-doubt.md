# P303: Small pools passed the bound when many of their units came and went

Found by: the sweep of 0.8.0 (limits 4, Q4).

**Showed.** With P302 mended, 2 of 72 pools of the same recipe still gave 3.9 and 4.1%, and other faults of links up to 7.4%.

**Cause.** In each trace, slow homes were still rising or falling when a large unit was loaded. In one, a sluggish substitute of 155 kW rose for over a second on top of homes that had just been heard again, while the setpoints summed to the target.
The bound on unread orders counts 40% of each cut, and adds those as squares. Units that fail or return together err together, and a small pool has too few others for that to vanish.

**Fix.** A pool of up to 400 units keeps [the hard bound](../decisions/power-if-heard.md) while a quarter of them are out of reach or on probation.

**Test.** `SilentUnitsMayHearTest.smallPoolsKeepTheBoundThoughMostOfTheirUnitsComeAndGo`.

**Cost.** 3.6 points of delivery in that recipe, and none in three other kinds of fault.
