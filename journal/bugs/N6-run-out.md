# N6: Raising `keep_target_ms` brought a target back

Found by: the outside review of 0.4.0.

**Showed.** Ten minutes after `operator_silent`, a change of the setting sent the pool back to full power.

**Cause.** Whether a target had run out was worked out from its age and the present settings.

**Fix.** Applying the first revision past the limit marks it with the two settings then in force (`Allocation.run_out`). The mark goes through later revisions, snapshots and grants. It is derived, so logs and snapshots of earlier releases get it too.

**Test.** `RunOutTargetStaysOutTest`, with one log and with shards.

**Cost.** One more field, which 0.4.0 passes on unread. A coordinator of 0.4.0 still has the bug.
