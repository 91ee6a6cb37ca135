# What a node does when it fails, stalls or starts

## A replica that throws

An exception halfway through applying an entry leaves state that nobody has reasoned about. Logging it and going on
would keep a replica that votes and sends commands from that state. Halting the process is safe, but a bug that one
pool's log triggers fires on all its replicas, and on three nodes would then stop all twelve pools. So the pool's
thread drops all further work, and a new replica is started from disk, under a new process id and through the restart
rule. The pause doubles from 0.5 s to a minute. Running out of memory still halts the process, since it can hit any thread.

## Targets that waited in a socket

Deadlines count from `age_ms`, which the operator writes when it sends. Fault campaigns found silent misses where that
was not the true age. In one a target lay 0.9 s in a busy node's socket, and its notice came at 4.6 s. In another a
restarted node had bound its HTTP port 4 s before it served, and accepted a target 5.3 s after it was due.

| Option | Outcome |
| --- | --- |
| The operator also sends its wall clock | Written, and dropped before it was committed. A clock a few seconds off would make every target look late. |
| Add the length of a stall to the age of what is read after it | Not built. After a 10 s pause a fresh target would be taken for outdated, and not followed. |
| **Refuse for 250 ms after a stall of over 500 ms, and bind HTTP last** | Needs no clock but the node's own. The operator retries with a true age. |

It does not cover a node that is merely slow, with no single gap over 500 ms. For that the dispatcher compares a
target's arrival with the pool's period.

## One flipped bit

The data folder's label first had no checksum. A campaign flipped one bit of the cluster's name in it, and the node
refused to start for good. A check that guards against a person's mistake had become a way to lose a replica. Now only
an intact label of another node refuses a start.

## Start-up

On a heavily loaded machine (load 90 on 32 cores, which inflates CPU time) a restarted node with 60,000 units used:

| JVM | CPU seconds until all 12 pools had accepted a target |
| --- | --- |
| as shipped | 11.1, 12.1 |
| with an ahead-of-time cache from a training run | 6.2, 7.2 |
| first-tier compiler only | 5.2 |

About 4.5 s of the first row are the compilers. The JSON library loaded only with the first request, so it is now
rehearsed on another thread during the start. The cache is left to whoever packages a release: it needs a training run
for each build, and a class path of jars only.
