# Why a node's memory grew

## The problem

In 30 minutes at 60,000 units, a node's resident memory rose from 0.8 to 1.3 GB. It could have been a leak, a growing
heap or native buffers.

## Telling them apart

A drill of 40 minutes with 15,000 units and six faults (0bfb345), on 16 cores that other work overloaded several times
over. Every three minutes one node had a full collection and a class histogram, and another only a summary of its native
memory.

| minute | 1 | 7 | 13 | 19 | 25 | 31 | 36 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| live heap, MB | 52 | 61 | 73 | 84 | 97 | 70 | 86 |
| resident, undisturbed node, MB | 411 | 597 | 779 | 782 | 886 | 1,047 | 1,507 |

- **There is no leak.** The live heap swings with the unsealed part of the record. Two classes rose throughout, by 4 MB in
  all: the recent targets, of which a pool keeps 2,048, and arrays of doubles, which levelled off.
- **Native memory is a constant**, about 300 MB. Direct buffers step from 19 to 70 MB once, and stay.
- **The heap itself grew.** At 60,000 units the collector's log showed 1,352 MB committed with 232 MB in use, after two
  minutes. G1 enlarges the heap when pauses take too large a share of the time, which happens on a busy machine and when
  twelve pools seal at once. The young generation is fixed, so the new space shortens nothing. It fills with dead log
  entries, and since G1 marks only when the heap is nearly full, and shrinks only after marking, it is never given back.

## The options

A limit of 700 MB would have met the aim, and halted a node of a larger fleet. So the heap was made to follow its
contents instead. All rows are drills of 60,000 units with a limit of 4 GB, on the same overloaded cores.

| settings | resident after 5, 10 and 20 minutes, MB |
| --- | --- |
| free ratios of 20 and 40%, growth for slow pauses left on | 1,307 within 3 minutes, and stopped |
| that growth off, G1's own free ratios of 40 and 70% | 1,066, 1,592, 2,227 |
| that growth off, ratios of 20 and 40% (cdad615; two nodes) | 819, 981, 1,103 and 829, 979, 1,070 |
| **that growth off, ratios of 10 and 25%, four pools in the C heap** (e5f911d; three nodes) | 746 to 760, 752 to 765, and not run. The peak in 13 minutes was 806. |

The first row was the first guess, and the second shows that neither change is enough alone. The ratios count garbage
as in use, so 40% of room on top of a full heap is a ratchet. The price of the third row is about two markings a minute
in place of one in three minutes, and 1% of the node's CPU time. The first three rows ran with native memory tracking.

These runs show memory, and nothing about delivery. The cores were so overloaded that simulators fell over 20 s behind.
The run of the second and third rows delivered 87.0% and broke promise 3 three times. The last delivered 92.7%, and kept
all five. No run has lasted an hour.

Regions of 8 MB, a bound on the JDK's cached I/O buffers and trimming the C heap came in with these, and were not
measured apart. One trim by hand gave back 50 MB. The ahead-of-time cache adds about 50 MB.

## The cure cost a third of a large node

Release 0.1.0 gave 8% more units for each core at 500,000 units, and nobody knew why. A profile of one pool of 250,000 showed the collector's
marking threads at 0.4 to 1.1 cores on each node, 32% of all CPU. G1 starts marking when the old generation passes a share of the heap.
With only 10 to 25% left free after each marking, a large node was above that share at once, and marked without a pause. At 60,000 units
the heap's floor of 512 MB had hidden it.

Free ratios of 35 and 40%, with the bar fixed at 75%, leave room for garbage between two markings (8b9efc8). The narrow gap between the
ratios was to keep the ratchet away. The pool of 250,000 went from 52,000 to 59,000 units for each core to 87,000, with
[other changes](relaying-once.md) in as well, and its nodes from 1.6 to 1.3 GB.

## The cure of the cure

That the narrow gap would keep the ratchet away was a wrong guess, and only a long run could show it. In an hour with 32 faults at 0f5d2f7, the one node that was never killed
grew in steps of about 15%: 0.85, 0.96, 1.11, 1.27 and 1.43 GB. G1 sizes the heap when a marking ends, before it has freed anything, so it saw 75% in use
where 65% was wanted, every time. No fixed pair of settings suits both ends: a bar above the wanted share ratchets, and one below it marks for ever on a large node.

| option | verdict |
| --- | --- |
| A heap of fixed size | Not built. The launcher does not know how many units a node will hold. |
| Another collector | [Tried later](collecting.md): it costs more processor, and more memory. |
| **Apply the free share only while markings come within a minute of each other** | Built (`HeapGrowth`, ab50d87). The JVM lets a running program change that one setting. |

In the first 40 minutes of the same drill, that node stayed at 0.75 to 0.79 GB from the tenth minute on, and marked about every five minutes. At 500,000 units a node
still takes 1.5 GB, against 1.0 for 0.2.0, which is the price of not marking all the time. A whole hour was not run again.
