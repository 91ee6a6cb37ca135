# L18c: A held change undid a later one that had changed nothing

Found by: the author of the fix of [L18](L18-overtaken-change.md), by reading.

**Showed.** In virtual time. A change was held up, its client confirmed the old value again, and the catalog's leader died. The next one made the held change.

**Cause.** A request that changed nothing was not logged, so only its leader knew of it.

**Fix.** It leaves an entry that follows on from no version, which every release passes over. A new leader takes any entry that it applied as a follower for a change.

**Test.** `OvertakenChangeTest.alsoIfThatOneChangedNothing`.

**Cost.** One write to the catalog's log for each such request.
