# M36: The schedule of a time without revisions was wrong in four ways

Found by: testers of the record and of the desk's tools, and the author of [M22](M22-what-stood-as-a-day-began.md).

| showed | cause | fix | in `LongRestTest` |
| --- | --- | --- | --- |
| A first trade that was called off had 8.3 kWh scheduled. | Its first ramp lay before the newer settings' first step, so the older ones counted. | All settings' steps are joined into one schedule, and then ramped. | `aFirstTradeThatWasCalledOffHasNoRamp` |
| A trade was missing if it was loaded in a rest, and forgotten before any cut. | A segment kept only settings that a revision was made under. | It also keeps trades that its newest settings have forgotten. | `aTradeThatIsForgottenBeforeAnyCutIsStated` |
| The first 19 s of each stop were neither scheduled nor off schedule. | The revisions that wind the pool down dispatch no schedule. | Their time counts as the rest of the stop does. | `theFirstSecondsOfAStopAreOffScheduleToo` |
| The series had no schedule where the statement had one. | It read as 0.6.0 did, for that release's exports. A page also ends at the last revision that it knew. | Exports have an eighth edition, whose series reads as a statement does. A page's gaps are filled as it is read. | `anUnsettledSeriesLooksAsFarAsAStatementButInAnOlderExport` |

A tester then found exports of 0.6.0 called altered by one watt, since the sum of a ramp had been rewritten. The old sum is back (`anOlderExportsRampIsRoundedAsItWas`).

`WeeksTest` holds all tables of 15 days against its own account.

**Cost.** Exports have format 8. The series of a rest is worked out, where it was empty, and its export has that rest's segments. A day with a stop under a schedule gets a correction.
