# P7b: A sound unit was listed on its way to a higher setpoint

Found by: a developer, while fixing or checking related bugs.

**Showed.** One more entry in the log shifted a run with no fault, and a unit that reports every 3 s stood as `not_following` for good.

**Cause.** Its reading was held against its newest goal, though it was a mean that began under a lower one.

**Fix.** A unit that moves is plainly short only of what it was expected to read. Steering is unchanged.

**Test.** `TroublesAreTrueTest.aFleetWithNoFaultHasNoUnitThatDoesNotFollow`, which failed with N2b's fix alone.

**Cost.** None.
