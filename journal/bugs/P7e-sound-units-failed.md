# P7e: Two ways in which a sound unit was taken to have failed

Found by: a developer, while fixing or checking related bugs.

Both came out when a change of steering moved the times of commands.

| showed | cause | fix | test |
| --- | --- | --- | --- |
| A shard gave half its share for 15 s after a change of leader. | Its units' dead time of 0.2 s had been learned as 0, since no report had fallen within it. A reading just after a command then put a ceiling of zero on them. | No unit that was at rest is held to a command within 0.3 s. | `OneCutLinkTest` |
| A sound unit was listed as not following. | Its baseline took its total under a minimum that was not yet known. It stood at zero for longer than any rest. | That is no plain failure of a unit that has moved, if it is asked for less than a likely minimum. | `TroublesAreTrueTest` |

**Cost.** A unit that fails as it sets out from rest gets its ceiling up to 0.3 s later. One that has moved before, and then ignores only loads under 540 W, is not listed for those. The effect on scores was not measured.
