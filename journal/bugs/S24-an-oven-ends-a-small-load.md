# S24: An oven ended a small load for as long as it ran

Found by: a tester of the fix of [S13](S13-limit-before-belief.md), which caused it.

**Showed.** With a real agent and node, an export limit of 1.5 kW, a target of 600 W and a house that imported 3 kW. 6 of 23 targets were reached, and all on 0.6.0.

**Cause.** One step does not make the meter's sign sure. So `Connection` took the import for a possible export, forgot the sign, and then allowed no trial load.

**Fix.** The release is the second step. The sign is forgotten only if that does not show it again.

**Cost.** One rest.

**Test.** `ConnectionTest.anOvenEndsNoSmallLoad`.
