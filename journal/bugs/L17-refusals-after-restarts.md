# L17: Targets were refused for up to a minute after several nodes restarted

Found by: the audit.

**Showed.** In three of the audit's runs, where up to six nodes shared three cores of an overloaded machine, and had no cache from `tidewell prepare`. IEC 104 setpoints were refused with them, and answers came late.

**Cause.** Want of CPU, and no fault of the nodes. A node without the cache spends about 2.7 s of CPU on cold code between "is up" and its first target, and a restart waits for every member.
In one of the runs a target took 1 to 2 s before any fault.

| experiment | 0.4.0 | 0.5.0 |
| --- | --- | --- |
| Six nodes with TLS and eight pools on one core, no cache, three times: from all up until each pool accepts | 25 to 38 s | 28 to 41 s |
| Four nodes on three cores under the audit's load, with the cache: from the kill to the first accepted target | 7.2 to 9.4 s | 7.0 to 8.6 s |

On quiet cores the audit's modes kept these promises, but for the seconds in which three or four nodes start at once on three cores.

**Tried.** Peers' handshakes timed out in those logs, so a storm that feeds itself was suspected. But with 20 busy loops on the core, the six nodes took twice as long and used the same CPU,
of which the handshakes' arithmetic was 1.8 s and not 1.4. Nothing was changed, and there is no test.
