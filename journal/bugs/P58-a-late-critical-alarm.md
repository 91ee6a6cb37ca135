# P58: A dark pool of homes got its critical alarm too late

Found by: `DarkFleetTest`, once a change of steering had shifted its seed 204.

**Showed.** All 40 units tripped, and the alarm was not yet critical 4 s later.

**Cause.** Homes are missed only after 2 s. The pool then waited 1.8 s, and is looked at twice a second.

**Fix.** It waits 1.3 s. **Cost:** a silence of most of a pool is called dark half a second sooner.

**Test.** `DarkFleetTest`.
