# R82: Two kinds of sound export of 0.6.0 failed `verify`

Found by: a tester of the operator's tools, on real processes.

**One that began in a quarter-hour's last 9 s** was called tampered with. `verify` asked for the segments that a node sends since [R52](R52-export-without-its-series.md).
It now asks an older export for those that its release sent. Test: `ExportedSeriesTest.anOlderExportIsNotAskedForWhatItsNodeLeftOut`.

**One of a pool that had rested for longer than its retention** is `UNVOUCHED`, which [fails](R72-unvouched-and-exit-0.md). 0.6.0 cut down the last segment before a rest.
That stays, since no check can pass it and be sound. A link has no time of its cut, so that segment can hold notices of the period, as after an outage.
An export from which someone cut it down to hide those has just the same form, and anyone can write an older format into `export.json`.
Every table is still made again and compared, and the segment is named. The changelog lacked this, and now has it.
