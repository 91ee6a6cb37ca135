# R18c: After a vouch for a damaged log, applied commands were called `refused`

Found by: a tester of the fix of R18b.

**Showed.** On a real node. About each unit's last command before the damage, whose record was lost with the log's end, was sealed as `refused`.

**Cause.** A unit's next record shows that the commands between were refused, unless it is the first in its log. A log that was vouched for still has earlier ones.

**Fix.** The first record since a leap proves nothing either. Those commands stay `unheard`.

**Left out at first:** [records that come before the leap](R18e-target-before-the-leap.md).

**Test.** `ReportsTest.aUnitsFirstRecordAfterALeapProvesNothingOfEarlierCommands`.

**Cost.** In the pool's sound shards, which leap too, a command that was truly refused just then stays `unheard`.
