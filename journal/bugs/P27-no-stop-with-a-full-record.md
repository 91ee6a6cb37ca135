# P27: A full record refused a stop

Found by: a tester of the control room's tools, by reading.

**Showed.** With a full record `pools stop` was refused, and a manual target did not end at its `until`. Power then went by the keep and `ramp_down_ms`, for up to an hour.

**Cause.** The coordinator asked the record for room before every new epoch, also one that ends a load.

**Fix.** A stop, and the resume that ends a manual target, are always taken. Only a log that is blank, since it awaits its backup, still refuses them. It commands no unit.

**Cost.** A full record grows by the few revisions of each such order.

**Tests.** `aStopIsTaken` and `aManualTargetEndsAtItsTimeAndNoOtherBegins` in `FullRecordTest`.
