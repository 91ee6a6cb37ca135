# R7: Tables of awards and trades were misread

This page tells how it stood in 0.5.0. What it leaves open was closed by [a later rule](../decisions/nothing-is-passed-over.md).

Found by: the outside review of 0.4.0.

**Seen.** `08:00-08:15` was loaded as 16:15. An end under `to` or no heading was dropped. `18.000` between tabs was 18 kW. `1200,5,800` scheduled 800 kW.

**Cause.** The range matched a UTC offset, unread columns only drew a warning, tabs were taken to go with a decimal point, and short rows were allowed.

**Fix.** A negative offset after a time without seconds is refused, unless it is written with `T` and is the named zone's own, or has four digits. No decimal mark is usual between tabs or bars.
A schedule is read by `Table.readStrictly`, which refuses every column that is not read but notes, cells under no heading, a quote that may hold a row, and
any sign of a split number. Other tables now also see short rows between two stray quotes, from their third column on.

**Tests.** `ScheduleSheetTest`, and a case of `TableTest`.

**No fix is possible** for `1200,5,800` under `up_kw,down_kw,scheduled_kw`, when every row is full. It is an expected failure.
A reader sees only the bytes, and these are the same for 1200.5 and 800 with the last cell left out, and for three whole numbers. So it must take both, or refuse both.
To refuse both is to refuse any two whole numbers side by side, as in `18000,0` and `12000,15000`: the example of [the manual](../../docs/operating/awards.md), here and in 0.4.0.
No bound helps, since 5 kW down is a lawful award. A warning would come with nearly every sound table. One row that is short or long anywhere in the table does get it refused.

Tables of units and pools still take short rows, as `docs/reference/tables.md` says.

**Cost.** Some schedules that were read rightly are now refused, with what to change.
