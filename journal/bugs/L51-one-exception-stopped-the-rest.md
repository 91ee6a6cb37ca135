# L51: One exception could stop the work for all pools

Found by: a reader of the design, who listed ten suspects. No input that throws is known.

| suspect | verdict | test |
| --- | --- | --- |
| One pool's exception skips the timers, settling and hand-over of all after it. | Fixed: `Background.forEach` reports it and goes on. | `TimersTest` |
| The lookout and the polls end at their first exception. | Fixed: a round that fails does not end its loop. | `BackgroundFailureTest` |
| After an exception no shared file is deleted again. | Fixed. A sync that hangs still holds up the sweep, which is the safe course: the file may have that log's only copy. `status` names the disk. | `SharedFileSweeperTest` |
| A failed write of warnings is not repeated; a failed read bars the file; each warning rewrites all. | Fixed with [N70](N70-warnings-logged-over-and-over.md). | `WarningsComeToRestTest` |
| A stop during the warm-up leaves its folder behind. | Not so: the process of its traffic deletes it, however the node ends. | `StageTest` |
| A replica's start that fails halfway leaves its log open. | Fixed. | `HostedPoolsTest` |
| A call whose handler fails is dropped unseen. | It is now logged. The asker times out as before. | none |
| Many pools that cut together each make their own segment. | Not changed. At worst each replica does once what all did before sealing was shared, with the same bytes, and sealing gives way under strain. | none |

**Cost.** None.

**Later.** Node seed 14 then failed. The world ends a process in the middle of a disk's job by throwing, and the sweep now caught that. It throws an `Error` instead, since a dead process runs no handler.
