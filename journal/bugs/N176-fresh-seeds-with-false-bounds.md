# N176: A `short` can still have false bounds behind late meters (open)

Found by: fresh seeds of the node world. About one in 100 showed one of these. Any change gives a seed another course, so each replays only on its commit, where that is named.

| seed | what showed | what is known |
| --- | --- | --- |
| 1720003, on 13bdd416 | A `short` said at least 2.5 kW, and 1.0 lacked. | One unit's load went up and down within each second. Where a reading is unsure, `Delivery.judge` bounds the time before it by the two ends alone, and not by what the unit was told in between. Adding its orders mends this seed. The cost of that is not measured. |
| 1410123 | A `short` said at least 7.4 kW, and 6.4 lacked. | A unit rose by 4 kW, 0.2 s before the deadline. Its meter showed that a refresh later than its response had it, and the proof dated the rise by the reading. |
| 2001400031 | Under grid limits a `short` said at most 15.4 kW, and 17.9 lacked. | Not traced. |
| 2001520006, on 439d766c | Under grid limits an `unconfirmed` had false bounds. | Not traced. |
| 1410150 | A target's first verdict came 1.4 s after its deadline. | Two of its three replicas stood still at that deadline, and the third had woken 1.3 s before. Not traced further. |
| 1410138 | One alarm had two ids, 6 ms apart. | It began 0.7 s into a partition. Not traced further. |

The same searches found [N173](N173-a-short-without-stray-power.md), [N174](N174-an-early-last-call.md) and [N175](N175-a-load-between-two-readings.md), which are mended.
