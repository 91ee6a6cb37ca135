# Where grid limits are kept

A limit bounds an area, and an area's units can be in several pools. Pools steer apart, and go on without the catalog.
So each pool must know a share that is safe whatever the others have heard. No option below was built but the chosen one, so the reasons are arguments, not measurements.

## Storage

| Option | For | Against |
| --- | --- | --- |
| A row of its own for each area | One copy in the catalog | Each pool's log needs a copy all the same. Backups are saved and restored pool by pool, and would need a second mechanism. |
| **A copy in each pool's settings** | Logged, sealed, rebuilt, backed up and restored by the code that does so for schedules | Up to one copy for each pool. A restore can mix copies of different times, so each has an edition, and the highest holds. |

`Areas` is the only writer, and writes all copies in one version. A pool gets its copy in the version that gives it its first unit there.
The cost is size, since settings ride on each enrolment and each segment: 512 KiB for a pool, and 4 MiB in all. That is too little for a day of quarter-hours in 200 areas.
Shards' rows in the catalog store none.

## Shares

A pool's part is its share of the area's active ratings. Sharing by need would waste less, but needs a message between pools on the path of a target, and an answer for when it is lost.

A part falls at once. It rises only when every pool of the area has logged the present parts, and 14 s have passed: the longest fence and hold.
The part of each rated watt may not rise sooner either. Otherwise a suspension in one shard would let another use what the suspended unit still holds.
The cost: a pool that is down keeps its area's other parts from rising, and so does an enrolment that never pauses for 14 s.

## Overlaps

A later table of awards replaces what it overlaps. For limits that would let "100 kW all day" silently lift "0 kW at noon".
So a row replaces only its own reference, the least of all holds, and the desk is warned when a lower one stays.

## A site's own limit

`SiteLimiter` takes the site's own power to be the site meter less the battery's. While one meter has shown a step and the other has not, that looks like room.
So it uses the least room of the last 3 s. The cost is a deeper cut than needed for a few seconds after a step of the house.
