# M15c: A retirement undid the changes of a unit's owner and ratings

Found by: a tester of the core.

**Showed.** On a real node. A unit got a new owner during its move, was retired before it arrived, and came back with the former owner. Other cells of a row that retired a unit were dropped too.

**Cause.** A retired slot keeps the values of its record, and only a move had a place for newer ones.

**Fix.** The row of a retired unit keeps them beside the slot's. Listings show them, and an enrolment starts from them.

**Test.** `OldListingTest.aRetirementKeepsWhatWasChangedOnTheWayOrWithIt`.

**Rerun.** The owner and the rating are kept. The script also expects the pool of the move that was called off, where the unit comes back to that of its last slot. That stays, and the manual says so.

**Cost.** One optional field in the catalog's rows.
