# L154: Three tables changed an award or a name unseen

Found by: a tester who loaded tables as a desk would save them.

| what showed | cause | rule |
| --- | --- | --- |
| Four hourly awards with no `until` became quarter-hours, beside one trade at 07:45. | One row off the half-hour ended the check for the whole table. | Each pool's rows are judged together, then by column, and then by bid. |
| A second bid of 30 kW in a table of its own gave `1 unchanged`, and 30 kW. | Only sums were kept, and a table replaced them. | The catalog keeps the bids' names. A table that lacks a loaded bid is refused. |
| Owner `0012345` was sold to `12345`, unit `004711` was enrolled again, and two 18-digit EANs became one. | Second spellings ignored digits. | A file is refused if it has, in place of an enrolled name, what a spreadsheet makes of it. Of 180 variants of three tables, one still passed, with `.0` after each name. That is refused too. |

| not built | why |
| --- | --- |
| Adding a second table's bids to the first's | The manual told desks to send all bids again. A bid that they drop to cancel it would have stayed sold. |
| A warning | The wrong sum, or the wrong owner, would be stored. |
| Bids' names in the pool's settings | Every segment of the record carries those. So a backup has only the sums. |

**Cost.** A bid is refused over an award with no names: a total, one from an earlier release, or a restored one. A row of 0 with no bid clears that in the same table.
A table with two quarter-hours of one bid that both begin on the hour needs `until`. A name that is damaged before it is first enrolled cannot be seen.

**Test.** `ScheduleSheetTest.whatMayMeanSomethingElseIsRefused`, `MarketTablesTest.aSecondBid...` and the two after it, and `NamesOfDigitsTest`.
