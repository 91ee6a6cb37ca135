# X325: The dashboard shows an apostrophe before some notes

Found by: the sweep of 0.8.0.

**Shows.** An acknowledgement's note that begins like a formula, such as "-500 kW agreed", has an apostrophe in front in the dashboard's table of a period.

**Cause.** The page reads `alarms.csv`, and `parseCsv` does not take off the guard against spreadsheets.

**Fix.** `parseCsv` takes the guard off. A note that was typed with an apostrophe before such a sign loses it there, since the table cannot tell the two apart.

**Test.** `PageTest.aNoteThatBeginsLikeAFormulaIsShownAsItWasTyped`.
