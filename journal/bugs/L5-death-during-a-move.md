# L5: One death during a move stopped all mending

Found by: the outside review of 0.4.0.

**Seen.** A node died while a live replica was being copied. The move never ended, no pool was mended, and `nodes remove` hung.

**Cause.** A copy waited for every other replica, and a pool with a move got no other. Two such copies filled their node's quota. Calling one off hung
too: the log dropped no voter while a wanted one was away.

**Fix.** `Health` says which replicas are lost: dead, or on a node that is to be emptied and does not serve. No stage waits for those.
- `MovePlanner` starts mending first, and calls off an ordinary copy to make room for it. A copy in the same pool takes the lost replica's place if the sites allow.
- The log is told the leaver by name (`Lineup`), and lets it go while a voter is away if a commit still takes a majority of the wanted size.
- Where it cannot, or the successor is lost, the leaver takes the lost replica's place and is moved again later.
- The catalog's own group, a filling node and a split no longer wait for a dead node either.

**Tests.** `DeathDuringAJobTest` and `EveryJobEndsTest`, with the real catalog over real logs. The latter kills a node at a drawn step of each job (`-Djobs.seeds`).

**Tried and failed.** The first version failed 11 of 800 seeds. A growing pool chose a successor's site by its wanted size and judged it by its present one,
so the choice changed with the loads, and it began and called off one copy for ever. Both now use the present size.

**Cost.** A copy that is called off is made again from the start. Where a dead replica has no spare in its site, other moves go on without it, and a bucket that it
shares with the leaver has no holder while its units relink.
