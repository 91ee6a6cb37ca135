# A fleet of direct links

**The question.** When all of the brief's 60,000 units have TLS links of their own, are they back within 30 s of a dead site's return, and of a moment at which all dial again?
They have 120,000 links. Under a limit of 20,000 open files that takes nine nodes and eight simulators, and a storm of handshakes would measure one machine's shared cores.
The smallest cluster has 4 vCPU for each of those. The recipe is `rig/drill/recipes/direct-links.yaml`, run by [`rig/machines`](../../rig/machines/README.md).

## The first run measured the simulators

After 70 s only half of the links were up, while the nodes had a quarter of their cores idle. Each simulator had 15,000 of the JDK's handshakes to make, and three cores busy with them.
Nodes give a handshake up after 10 s, and a simulator still worked through those that were given up. The run was ended. Simulated units now shake hands with BoringSSL, at about 0.4 ms each.

## The second

It delivered 91.9%, and all five promises held. Each node had about 13,400 links, and used 1.0 GB and 0.5 to 1.2 cores. Links were counted every 5 s.

| | until a node had 99% of its links again | targets missed |
| --- | --- | --- |
| A site is dead for 15 s | 21 and 26 s from the restart. The third node had half after 40 s. | none |
| All 120,000 links are cut for 3 s | 8 to 18 s on eight nodes, and 43 s on the ninth | 64, all in the 20 s after the cut |

**The aim of 30 s is met on eight nodes of nine.** The ninth's host kept back 2.0 of its 4 cores. Its units had their other link meanwhile, so every pool delivered again by 17 s after the cut's end.
A restarted node spends its first 6 to 10 s starting, and then takes about 900 links a second, with cold code and certificates that it has not seen. One simulator fell 1.7 s behind.

The most that nine machines hold was not measured. Under this limit on open files it is 17,000 links for each process, and `rig/machines` runs one node on a machine.

## Four nodes to a machine

**The question.** Do nine machines of 8 vCPU hold 240,000 direct units, through a dead site and a moment at which all dial again, and how much is left toward 500,000?
Their 480,000 links take 36 nodes and 32 simulators under the limit on open files, and about 80 cores. The smallest cluster is the nine machines, eight for the simulators, and the operator's.

**They do not, and the run says little about why.** The nodes held 473,000 links, with 5.2 of the median machine's 8 cores busy. But four simulators on a machine filled it, and lost links throughout.
At the moment when all dial again, 23 of the 32 ended for want of files, with 15,000 links each. So the run has no score. The pools whose simulators lived delivered about 70% in calm, and 45% after the kill.
One thing it does show: four nodes that restart on one machine had at most a fifth of their links after 40 s. Their compilers and handshakes share its cores, and a handshake is given up after 5 s.

**The next question.** Do they hold half of that, with two nodes to a machine, and 10,000 links to a simulator?

**They do.** 120,000 units with 240,000 links delivered 91.4%, and all five promises held (`rig/drill/recipes/many-direct-links.yaml`, one run, at 08f5c48b with [turns first](large-logs.md#turns-go-first-too)). The checker doubted the rate of commands to 17 units.

| | until a node had 99% of its links again | targets missed |
| --- | --- | --- |
| A site is dead for 15 s | 26 s from the restart on four nodes, and 31 and 36 s on two | 5, in the 60 s after the kill |
| All links are cut for 3 s | 8 to 18 s after the cut's end, and 23 s on the node whose host was slowest | 430, or six in each pool |

In calm the median machine had 2.9 of its 8 cores busy, and 5.3 while all dialled again. The handshakes then took 11.5 cores in all, or about 0.5 ms for each link.
So calm would allow about 300,000 units on nine machines, but a restart does not: its 30 s are used up at 120,000, by cold code and by checking certificates that the node has not seen. **At that rate 500,000 would need about 36 such machines.**
A restarted node needs 8 to 10 s to listen, and then takes 700 to 1,000 links a second. The JDK's check of each certificate's signature is two thirds of a handshake's time, and would be the next thing to move to native code.
