# X312: The desk can issue owners' statements from an export (open)

Found by: the sweep of 0.8.0.

**Shows.** The role `desk` is refused owners' statements, but can issue them with `export` and then `statement --archive`. It may already read the rows beneath them.

**Cause.** `SettlementRoutes.segments` needs the right to accounts only with `after`, and gives segments with owners on its other path too.

**Not mended yet.** No fix was tried.

**Test.** `EveryRouteAndRoleTest.theDeskGetsNoOwnersStatementByWayOfAnExport`, marked.
