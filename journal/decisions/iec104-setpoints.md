# Giving an IEC 104 setpoint a seq

## The problem

A pool orders targets by the operator's `seq`, and that is what stops a delayed target from replacing a newer one. An IEC 104
setpoint has no such number. The master may be connected to several nodes, and switch when one hangs. The hung node then wakes with
an old setpoint in its socket. This is the paused coordinator again, one step earlier, and the fence does not help: the old value would
become a new epoch, rightly fenced.

## Options

These were compared by counterexample. Only the last was built.

| seq | fails when |
| --- | --- |
| The node's wall clock | A node whose clock is ahead locks out the others. A woken node stamps the old setpoint with the newest time. One setpoint pushes `seq` to 10^12, and locks out an HTTP operator for good. |
| The time tag of type 63 | Most masters send type 50. |
| The coordinator gives the next one | Whatever arrives last wins, and a retry makes a second epoch. |
| The node's last known seq, plus one | A node that is behind sends (11, x) when the log has (11, x) and (12, y). That is a repeat, so it is confirmed while y stays in force. |
| The current seq, read through the log, plus one, within a time limit | The master sends different values through different nodes faster than the pool's period. |

## The time limit

The master's next value leaves a period after this one. If the read of the current seq *finishes* before then, the next value cannot
have been committed yet, so it gets the same seq or a higher one. On a tie the pool refuses one of them. The loser may read again
only inside its own limit, and the older one's is over by then.

That needs the time at which the setpoint was *sent*. The first idea was the time of the socket read, with a check for stalls of the
event loop. That misses delay in the network. The second was the time of the frame before it, which fails when several delayed frames
arrive together. What works is causal: the station sends a test frame every 250 ms, and TCP keeps order, so whatever follows the answer
was sent after that test frame left. It uses one clock, like the fence. The same frames are the watchdog.

The first version also took STARTDT and the connection's opening as proof. That was wrong: [a master need not wait](standards.md)
for the confirmation, so all three can lie in a paused node's socket together.

With a 2 s period a setpoint has at least 1.5 s, less a round trip, to take its seq. That covers an election. After that it may retry
the same seq, which is always safe. `SetpointTest` has the paused node and the tie.

## Masters that are slow with test frames

We assumed that test frames are answered at once, and closed a link after 2 s. The standard allows t1, 15 s. Raising the limit alone
keeps the link and loses its setpoints, since each is then dated up to 15 s too early to take a seq.

| option | verdict |
| --- | --- |
| Trust the time of the read for such masters | Brings back the old setpoint that replaces a newer one. |
| Ask for proof after the setpoint has come | A master that has switched may still answer on the connection that it left. |
| **The acknowledgement in the setpoint's own frame** | It names the last data that the master had seen, so it dates the setpoint as a test frame would. While a test frame is overdue, the station repeats one value every 250 ms to have something recent acknowledged. |
| **Let an undated setpoint follow its own connection's last target** | That target cannot be newer. It covers a master that also acknowledges late. |

The first setpoint on a connection has neither. It is dated by the confirmation of STARTDT, provided it did not lie in the socket together
with that STARTDT. This is the one step that is not causal: it is wrong if a master does not wait for the confirmation, and the network
delays both frames by over a period and then delivers them apart. A dead link now takes 15 s to notice.

## Holding, and copies

A long `keep_target_ms` would serve a master that sends only on a change, but would also follow a dead one for as long. A lease in the
log would need a new kind of entry. The station instead repeats the target each period, so nothing behind it changes. Repeating the
connection's own value fails with two connections: the idle one brings its old value back. It repeats the pool's last target under the next
seq, which the pool takes only if nothing came between.

Two nodes that read the same seq already made one epoch of a redundant master's copies. A copy that came after the commit made a second.
It now offers the last seq again if the value is the same and that target is under half a period older.

## Why the station is written here

j60870 is under the GPL and cannot ship in a closed product. The part of the standard that is needed is small. j60870 1.5.0 serves as
the independent master in the tests, against the station alone and against four nodes with TLS through the loss of a coordinator.
No real control system has been connected. 20,000 mangled frames, each cut in two at random, cost at most their connection.
