# Who succeeds a lost leader

**Problem.** [At full size](where-the-time-goes.md) the two survivors of a dead node took 181 and 0 of its logs, and in the other five cases shares of up to 117 to 30.
At the end one node led all its 345 logs, and a neighbour none. Nothing would ever have moved them back.

**Why.** A pre-vote needs both survivors to have given up on the leader. The first to do so is refused, and the second is backed. So the node that notices *last* wins, which is the busier one, and it does so in all logs at once.
The rank that was meant to share logs out counted only when two requests crossed.

| option | verdict |
| --- | --- |
| The lower rank waits before it canvasses | The wait must exceed the gap between two busy nodes' detections, which is over 100 ms, and every failover in which the other cannot win pays it. |
| A rank by hash | It knows no weights. Three large shards all go to one node a quarter of the time, and a node that leads nothing gets only half. |
| The catalog's leader names heirs | It needs a message, and is stale just when the catalog's own leader is lost. |
| **Each node works out the same heirs, and the heir answers a rival's request with its own** | Chosen. It costs one message's way, and only if the heir noticed first. |

Logs with the same voters are shared out among themselves, heaviest first, each to the lighter survivor. All those voters see the same logs, so they agree with no message. If they do not, the election is as it was.
An heir turns a rival down once in 3 s, so one that is heard but hears nothing holds up nobody.

In `ElectionsTest` the heir wins all 200 elections, and failovers keep their limits of 50 ms after a crash and 460 ms after a pause.

At full size two survivors then took 58 and 57, 60 and 55, and 32 and 37 logs.

**Wrong guesses.** Heirs first evened out the survivors' loads. A node that led nothing then took all of its neighbour's logs, and [needed 8 s](large-logs.md) for them while the other survivor idled.
A takeover costs what several seconds of leading do, so a lost log now counts three times, and such a node takes two thirds. The three is an estimate from that run's spare cores.

The heir also at first objected only while it was canvassing itself. After a pause it has often run out of patience but not yet of its jitter, and it lost.

## A slow survivor

A node that stays starved gives up leads. It was then the lighter survivor, and inherited two thirds of its neighbour's logs. [At full size](where-the-time-goes.md#one-slow-machine) it took 4 to 5 s for each shard, and handed them on again 10 s later.

Each beat now says how late its node's ticks have been in the last minute. A survivor is slow if that is twice the other's and 5 ms more. Two nodes can differ on that only for a second.

| option | verdict |
| --- | --- |
| A mark in the catalog | Not built. It needs a committed change for something that varies by the minute. |
| Processor time for each unit of weight | Not built. The weights are off by 1.4 times between a node that leads and one that does not, which is as much as the machines differ. |
| The arithmetic mean of the lateness | Ten seconds of catching up after a pause hid the difference: a quick node stood at 10 ms beside the slow one's 28. By the geometric mean, in a like run, they had 7 and 20 ms. |
| A slow survivor inherits nothing | The other took 178 logs at once, and half of them needed 3.3 s. The run delivered 22% during that fault. It also had the head start for routine work, with which an even split gave 18%. |
| **It inherits no log of 10,000 units or more, and no more small ones for leading little** | Chosen. The quick node took nine large logs in 1.4 to 2.1 s, and the ten largest pools missed 2 targets for that kill. |

The last was run only together with [the head start for turns](large-logs.md#turns-go-first-too), so its own gain is not known.

## Spreading them again

The balancer moved one log every 10 s, only if that took 5% off its node, and only after a minute in which *every* pool was calm. No small pool passes the first test, and a thousand pools never pass the second.
Calm is now judged for each log. A node gives up about a tenth of its load each round, heavy logs first, until loads are within a tenth.
With 120 equal pools, a node that led none leads its third within two minutes (`MembershipTest`).
