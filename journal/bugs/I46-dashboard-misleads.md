# I46: Some of the dashboard's words and figures misled

Found by: a tester of the dashboard, in a browser.

| showed | cause | fix | test |
| --- | --- | --- | --- |
| An alarm of 4 kW read "0.00 MW", and 450 and 442 kW read 0.5 and 0.4 MW | Amounts took their unit and digits from the sold power | An amount has its own unit. A figure among others has their unit, and digits by its own size | `PageTest.aSmallAmountIsNotShownAsNothing`, `totalsDoNotNetOneDirectionAgainstTheOther` |
| An alarm of -1,500 kW read "1.50 MW" | Its sign was dropped | It says "downward" | `downwardPowerKeepsItsSignAndEachLabelOfTheChartItsLine` |
| The chart's middle label had no line | | The label is gone | the same |
| An unknown pool "has no such epoch" | Both are a 404 | The page looks for the pool first | `anUnknownPoolIsNotSaidToLackAnEpoch` |
| A silent unit's page said only "active" | It showed only the catalog's row | It has the unit's trouble | `aSilentUnitsPageSaysSo` |
| A pool that was asked for far too much was "Dark", with nearly all units answering | `dark` went by the target alone | Beyond `sold_kw` the alarm is `short` | `OneAlarmForEachEpisodeTest.aPoolThatIsAskedForFarMoreThanItSoldIsShortAndNotDark` |
| On a quiet fleet, conditions came and went | A small pool at the edge of its cover crosses it with each unit | They show at once, and linger until they are clearly over | `ConditionTest.aPoolAtTheEdgeOfItsCoverDoesNotFlap`, `PageTest.aQuietFleetNeedsNoAttentionAndACardAtTheEdgeOfItsCoverKeepsItsPlace` |

In four minutes of `tidewell local` with steady targets, three alarms named silent units. Each time those held about two bands, so the pool would have been out of its band without them.
