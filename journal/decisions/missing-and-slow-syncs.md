# Shared files that are missing, and a slow disk beside a dead node

## Missing

If `syncs/` was deleted after a crash, logs opened as whole ones, and accepted targets could be lost with no word.

| option | |
| --- | --- |
| A log notes each shared file that it uses | That is a sync of its own for each, which sharing is there to save. |
| A list of the files, in a file | One flipped byte would damage every log, and a full disk could free nothing. |
| **The list is a file's name, and its id is in each header** | A rename for each shared file that comes or goes. An orderly stop marks each log as whole, in the write that it made anyway. |

A new shared file is listed just after its first batch is confirmed. If the node crashes in between, and that file alone is deleted, nothing shows it.

## Slow

The aim was at most 2 of 24 targets lost, with one node dead and another's syncs 400 ms slower. The recipe is `rig/drill/recipes/dead-and-slow.yaml`, one run each on busy cores.

| lost | before | after the two changes |
| --- | --- | --- |
| slow, and then a node dies | 1 | 0 |
| dead, and then a disk turns slow | 2 | 2 |
| both at once, 0.1 s before a target, and the dead node led every pool | 10 | **9** |

A candidate gave up before the slow voter had synced, so two pools needed a second election. A voter now says that its vote is coming. And appends over 32 KiB took their own syncs, which cannot overlap; on a slow disk they now share.
Each shows in its test, and neither in delivery. The last case is missed: a vote, a first entry and the target each need a slow sync, and holds run out meanwhile. The second run also overshot by 19%, which was not traced.
