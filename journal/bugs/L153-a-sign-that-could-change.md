# L153: A node gave notices by its pool's former sign

Found by: node seed 710007. A node woke from a pause over a change of `offtake_positive`, and signed a notice the old way. Two old disks did the same ([L34](L34-replayed-with-the-old-sign.md)).

**Cause.** Each node words notices by its own copy of a setting that could change at any time. L34 made a starting node wait, and leave out sizes. No wait covers a node that does not know that it has missed something.

**Rule.** The sign is fixed once a pool has taken a target. The catalog refuses the change if it knows of a record, and stores none while it hears no coordinator that could tell it.
The wait, the copies with no size and the two-part event id are gone.

A disk can still be from before the sign was settled. It then has no target, and so no size to tell until its log has caught up. A notice is therefore worded by the newer of the directory's settings and the log's.

A restore's tables may still set the sign, since a backup may be from before it was settled, or from an earlier release. The record counts discharge as positive throughout, so no past change affects it.

**Cost.** An operator that changes its convention needs a new pool, or a link that turns the sign. A first target that is accepted in the same half second as a change may be missed by the check.

**Test.** `ConfirmedChangeTest.theSignIsFixed...` and the two after it, and `NoticeRouteTest.theNewestSettingsGiveTheSign...`. The node world's desk tries the change, and must be refused.

**The audit's "wrong sign"** ([X6](X6-seen-and-not-traced.md), run 8908) is not this bug: the audit never changes a sign.
By reading, it is `Watchdog.lackWatts`. A node that has had no word from a coordinator within a hold, as after a restart, gives the whole target as what lacks.
That is several times the truth while units still deliver, and has the other sign if they are above a target that has fallen. The run's history is gone, so this is not shown.
