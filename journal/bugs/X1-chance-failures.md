# X1: Tests that could fail by chance

Found by: the outside review of 0.4.0.

**How it showed.** By reading. `.ci/run` had passed on 12 and on 32 cores.

| cause | fix |
| --- | --- |
| `TestCluster` and `BridgeTest` checked a port and bound it later, in a range shared with other forks, drills and outgoing connections. | `TestPorts` claims each port for the life of the process, in a range of its own. |
| Seeded simulation, the lab and Spin filled the cores beside tests that run in real time. | They run under `nice`. |
| `ClusterTest` stopped two nodes in turn. After 400 ms the second saw the first go, and the awaited status never came. | They stop at once. |
| `WalkthroughTest` wanted `applied` after a fixed sleep, and took the date from the wall clock. | It polls, and takes the date from the record. |
| `ReleasedDataTest` wanted 409 from one request, which a stall answers with 503. | It tries again after 5xx, as the interface asks. |

No limit was changed. `OperatorTest` was suspected too, but its attempts are sorted by when they were sent, which a slow answer does not change.

**What failed.** Surefire points `JAVA_HOME` at the folder of the JVM that it is given, so the first wrapper for `nice` ran itself for ever.

**Left.** `ManyMachinesTest` gives its units a fixed 6 s to link, since the start is a command-line value of every process. `.ci/lint` needs the npm registry. Neither has been seen to fail.
