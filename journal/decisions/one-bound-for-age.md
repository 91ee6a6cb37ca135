# One bound for a target's age

## The problem

Six classes each guessed how old a target was, and every late notice came from a guess that was too young. An outside check held the
coordinator's messages for 0.6 s and then killed it: followers took the entry's arrival for its proposal, and 4 or 5 notices of 5 came at 4.3 s. With 800 ms between
nodes, a forwarded target lost its 400 ms on the way, and 17 to 25 of 80 came at 4.1 s. The seeded simulation had never objected, because its checker
excused any replica that got an entry more than 200 ms late, with the comment that nobody can measure how long a message travelled.
Nobody can measure it, but anybody can bound it.

## Options

| | error | against |
| --- | --- | --- |
| A longer lead before the deadline | Still late past the lead | Every target pays, in needless notices. |
| Wall clocks | Unbounded, both ways | One wrong clock makes notices late. |
| The newest echo of our own clock that the message carries | Early by a one-way delay, plus up to a tick, plus any stall of the echo | A stall costs twice. A restarted replica has no echo in an entry. |
| **The tightest pair of readings ever seen, less drift** | Early by the *quickest* one-way delay, plus 0.2% of the pair's age | A clock that stood still breaks an old pair. |

The last is `PeerClock`. It also keeps the opposite bound, which does two jobs. Crossed bounds show that a clock stood still, and the older pair is dropped. And power counts
as proof only from the *latest* possible due time, since an early guess would credit a target with power from before it was asked for.

Every echo in an entry was read before the proposal, so *any* process that is still alive dates it. That fell out unplanned: a replica that restarts and is then elected used
to drop the target in force, and now dates it by its peers' clocks. A node that replicates nothing of the pool has no echoes, so it asks for the replica's clock and sends the due time on that.

`Beat` and `StallWatch` remain, for the wait before the first node. `Tardiness` was never about age: it is how late a notice will leave.

## Results

| outside check | before | after |
| --- | --- | --- |
| a hiccup, then the coordinator dies | 4 or 5 silent misses of 5 | 0 |
| 800 ms round trip | 17 to 25 silent misses of 80 | 0, with 80 accepted and 65 delivered |

Single runs, on a shared machine. The checker now demands a timely notice of any replica that got the entry 400 ms before the deadline.

## What else broke at 800 ms

By arithmetic, a follower learns of a commit two round trips after its echo, which is past the 1.5 s window: its commands were dead on arrival. And its proof of a majority is a round trip old when it comes, which
left nothing of the 850 ms in which to send. Both limits now grow with the least round trip of the last 2 s. The least, because a starved node sees long round trips too, and is the very node that the limit is for.
A holder cuts the allowance off again before it stamps a command, so that the planner's idea of when a command is dead still holds.
