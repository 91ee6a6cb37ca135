# I44: The dashboard showed a manual target as the operator's (fixed)

Found by: a tester of the dashboard, in a browser.

**Showed.** A manual order's epoch had its -1,500 kW beside the `seq` of a target of +980 kW.

**Cause.** The page passed over the epoch's `order`.

**Fix.** It names the order in place of the `seq`.

**Test.** `PageTest.aManualTargetIsNotShownAsTheOperators`.
