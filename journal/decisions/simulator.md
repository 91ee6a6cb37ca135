# One simulated fleet, for real sockets and for virtual time

## The problem

Every score is read off the simulator, so it must not flatter the dispatcher, and its own hiccups must not show up as
broken promises. It also has to serve two users: drills on the wall clock, and the planner's lab in virtual time. Two
models would drift apart, and a gain in the lab would then mean nothing.

## Time is an argument

`Fleet` has no socket, thread or clock. It is a timing wheel of whole milliseconds, and `advanceTo` runs each thing at
its own time, however late the call comes. The MQTT process only stamps arrivals and calls it every 5 ms.

The alternative was to read the real clock when a command is handled. Then a pause between reading the unit's clock and
reading the wall clock can log a rightly applied command after a successor's, and the checker reports a broken fence
that never happened. A stall would also leave gaps in the power samples. On a machine loaded to five times its cores a
simulator fell 3.6 s behind during a drill of 15 events, and promises 1, 2, 4 and 5 and the power samples still checked
clean. What a stall cannot hide is late reports, which the dispatcher suffers as a `delay` event. That drill delivered
43% with the plain planner. So the result notes any lag over 250 ms, and such a run measures the machine.

## Cost

The physics is solved in closed form (a ramp, then an exponential), and a test holds it to within 1 W of the equation
integrated in 10 µs steps. The guess was that `exp` would dominate. The profile said otherwise: a third of the time fell
on the first line that touches a battery, in the pass that sampled every unit ten times a second. It was cache misses.

| power samples | units for each core |
| --- | --- |
| a pass over all units every 100 ms (last in 29a8d8e) | 84,000 |
| each unit adds its missed samples when it next reports (26e802c) | 109,000 |

That is the fleet's thread alone, in virtual time, with 28,000 units, two copies of a command every 2 s, and reports
serialised. The two ran side by side, once, on a 32-core machine with a load of over 100, so the ratio means more than
the figures. The price is that a sample is complete only 500 ms later. The rest of the profile is still cache misses,
spread over the objects of a unit (1.0 kB in all). Primitive arrays would cut those, but the units would no longer run
the same `Agent` that a maker embeds.

With sockets, before that change, a process of 14,000 units (5% direct) took 0.55 of a core on the loaded machine: 0.28
for the fleet, 0.13 for 700 direct units' sockets, 0.07 for the clouds' and 0.02 for the history. A direct unit's sockets
cost about ten times what the unit does: 4,000 of them kept one socket thread 56% busy. A read that waits for that thread
would be scored as dispatch latency, so there is now one for every 2,000.

## Processes or threads

At 60,000 units on 8 cores, four simulator processes fell up to 1.8 s behind, always in the first 20 s of targets. Writing the history
was suspected, and is 6% of the cost. The profile had a quarter in the kernel, sending direct units' reports, and 41% in the fleet,
mostly waiting for memory. Each process also spent 23 s compiling the same code as the other three.

CPU seconds of all simulators in a drill of 50 s, on 8 cores of a busy 32-core AMD EPYC machine. One run each, and only the last with an ahead-of-time
cache. Runs there differ by a fifth, so the gain at the start is clear, and that in the steady state is not.

| | until time 0 | first 20 s | next 30 s | worst lag |
| --- | --- | --- | --- | --- |
| four processes (aacbb7b) | 34.9 | 35.8 | 42.2 | 1,279 ms |
| one process of four threads, each socket thread woken once a tick | 14.3 | 26.2 | 39.1, with a profiler | 747 ms |
| and a rehearsal in virtual time, and each millisecond's units read ahead | 15.6 | 24.5 | 32.6 | 421 ms |
| the same on later code (93b5613), with the cache | 14.2 | 26.8 | 39.7 | 206 ms |

Reading ahead alone took the fleet's thread from 0.43 and 0.39 cores to 0.34 and 0.33, side by side in virtual time. None of it is
kinder: over 90 s of 60,000 units with the three failures' unit events, a hash of all 5.7 million messages and history rows, with every
bit of their numbers, is the same before and after. Direct units' reports could be sent in fewer system calls only by holding them back,
which would change their delay, so that quarter stays.

A collection costs in proportion to the units. With a young generation of 128 MB for 100,000 units, a simulator that fell behind spent a
third of its time collecting, and fell further behind. A drill now gives it 6 KB for each unit.

## A simulator that falls behind

One drill of 500,000 units was scored as breaking promise 4, with a pool that heard no unit in its last minute. To find whose fault that
was, a drill of 12,000 units had one kind of process stopped for most of every 200 ms, from 12 s on. One run each, on a busy machine.

| starved | worst lag | drained | promise 4 |
| --- | --- | --- | --- |
| the nodes, running 12% of the time | 3 s | yes | kept |
| the simulator, running 22%, in leaps (aacbb7b) | 1, 6, 19, 29, then 35 s | no: 213,827 records without a receipt | broken for 33,601 rows |
| the same, in steps of 50 ms | 32 s | yes | kept |

The fault was the simulator's, and the records were late: the units still held them. It ran all the time that it owed in one leap, and
neither sent nor read meanwhile. So the nodes heard nothing for many seconds, a leap's reports could overflow the simulator's own sockets, and
each report repeated more records than the last, which made the next leap longer. The first run's own files are gone, so this is the
same symptom and not proof of the same cause.

Steps do not rescue delivery, and should not: reports that are 30 s late steer nothing. The result now gives the worst lag, and how
many records the units still held.

## Parts

Dealing units to parts by a hash would put every (pool, maker) in every part, and multiply the batches and heartbeats
that nodes read by the number of parts. So units are lined up by pool and maker, and the line is cut evenly, which splits
one group at each cut. That takes a first pass to count. One part in 64 of a fleet of 2,000,000 loaded in 18 s, in a
512 MB heap.

## Where the scenario format leaves room

| question | choice | why |
| --- | --- | --- |
| Does a hold's end wait for the dead time? | yes | To the inverter it is one more setpoint. |
| Is a second copy of a command a second draw of the delay? | never a sooner one | The least of two draws would make two holders look quicker than one. |
| Does a tripped unit's cloud or socket tell? | no | Telling a trip from a silence is the planner's hard problem. |
| Is a message in flight lost when a silence starts? | yes | The harsher of the two readings. |
| Is gain applied before or after the limits? | before | `sim_gain` is a share of the setpoint, so a planner that learns it may ask for more. |
| Do a lying meter's records lie too? | yes | Otherwise records would be a back door to the truth. |
| Do random silences start with every unit up? | no | A short drill would see fewer than the stated rate. |

Two things are kinder than life. All clients in a process share the newest `Welcome`, so one that is silenced still learns
that the shards have moved. And a rebooted unit remembers its slot, though it says Hello again.

Honest records have a side effect. With 1% of meters reversed and some units tripped, the energy check doubted a small
pool by 0.4 of 4.7 kWh, and one reversed meter made up 0.19 kWh of that. The doubt is right: those records are wrong.

## Finding the holders

A client first said Hello to a different node each second until it was admitted. With 4,000 direct units on a loaded
machine, none was linked after 20 s: a dial took over a second, so each client left its node just after connecting, and
closed the connection on the answer. Now it stays for five Hellos while the connection is up, and the same fleet was
ready in 8 s.
