# Threads that the pools share

## The problem

[Over half the cost at 60,000 units was the pools' own](ticks.md), and not the units'. Each replica had a thread, which woke about 90 times a
second for a few microseconds of work, on a core whose caches held another pool. Three nodes' pool threads woke 3,150 times a second.

## Options

A calm drill of 70 s with 60,000 units in 12 pools, on a shared 32-core machine. Its speed varies by a third from run to run, so the
last column divides by the MQTT threads' time, which none of the options touches.

| | pool threads, cores | wakes a second | over MQTT's time | verdict |
| --- | --- | --- | --- | --- |
| A thread for each replica (a09db7b) | 0.94 | 3,150 | 4.14 | |
| One thread for all of a node's pools | 0.78 | 1,150 | 3.33 | A trial, not committed. The median dispatch rose from 11 to 14 ms, and one stuck pool would stop all. |
| **A crew** (7949e89) | 0.79 | | 3.3 | Built. |
| A fixed pool of threads | | | | Not built: it wakes an idle thread for each task, which is the very cost. |

In the crew, a thread that is at work takes the next pool's task too, and another joins only when a task has waited 3 ms. So it behaves
as one thread while the node is calm, and as many when twelve targets arrive together or a pool blocks. Each pool's tasks still run one at a
time and in order, so no state machine changed. It saves about a tenth of a node's CPU.

## A starved machine

The first crew added a thread whenever a job was 3 ms late, and started it under its lock. Twelve loops with 960 ticks a second, on one core
beside 32 busy threads, made a start take longer than that, so each job began another thread. Now none joins while one is on its way, and
one thread starts the others outside the lock. One run each:

| | threads | latest task |
| --- | --- | --- |
| 7949e89 | 7,007 and rising | 170 s |
| now | 10 | 0.7 s |

## The price

A task may wait 3 ms behind another pool's, or 20 ms if that one blocks and nothing else happens on the node. A thread dump no longer names the pool.

## A burst of targets

A further thread joined only 3 ms after the last, so a node of eight cores needed 21 ms to use them all. Now, once work that is not routine has waited 3 ms, each thread that joins calls the next.
Routine work keeps the old pace. 350 pools of 200 real units ran on three nodes, each of which was told that it had eight cores. Old and new ran side by side on 16 vCPU each of an AMD EPYC, three times.
In the second round the host withheld 420 CPU-seconds.

| | median dispatch, ms | p99, ms | thousand units a warm core | delivered, % |
| --- | --- | --- | --- | --- |
| one thread every 3 ms | 47, 55, 48 | 80, 190, 94 | 23.2, 19.5, 25.0 | 99.6, 99.5, 99.4 |
| **one after another** | 45, 47, 42 | 83, 122, 75 | 24.1, 20.0, 25.9 | 99.6, 99.5, 99.6 |

The new side also had [units that copy their kind's shift](collecting.md), which changed its pauses by under a tenth here. Where the nodes share eight cores with their simulators, nothing was gained.
