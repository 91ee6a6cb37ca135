# I51: `availability.csv` showed a huge limit as negative

Found by: a tester of the clients and connectors, as a lead.

**Showed.** A unit reported a limit of 2^32 - 1 W, and the table had -1.

**Cause.** The unsigned number was printed as a signed one. Pay and the planner read it rightly.

**Fix.** It is printed unsigned.

**Test.** `AvailabilityIsCreditedTest.eachLimitCountsWithinItsOwnRating`.
