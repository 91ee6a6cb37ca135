# S24: An oven ends a small load for as long as it runs (open)

Found by: a tester of the fix of [S13](S13-limit-before-belief.md), which caused it.

**Showed.** With a real agent and node, an export limit of 1.5 kW, a target of 600 W and a house that imported 3 kW. 6 of 23 targets were reached, and all on 0.6.0.

**Cause.** A small load does not make the meter's sign sure. So `Connection` takes the import for a possible export, forgets the sign, and then allows no trial load.

**Not tried.** Keeping the sign if the meter's step at the release agrees with it.

**Not chosen.** Undoing S13, by which a site passed its limit.

**Test.** `ConnectionTest.anOvenEndsNoSmallLoad`.
