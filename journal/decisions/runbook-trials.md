# Trying the install guide and the runbook

Both were followed on one machine: three nodes on 127.0.0.2 to 4 with TLS, run from the release archive as an unprivileged
user, 300 simulated units in two pools, and a target every 2 s from `curl`. The guide was followed again from a clone. The
machine had no running systemd, so the unit file has only passed `systemd-analyze verify`. The upgrade was between two
copies of one release, since there is no other yet.

| fault | what was seen |
| --- | --- |
| one node killed; its disk emptied | No target refused. `All is well` within 5 s of the start. |
| machine replaced | `nodes replace` took 13 s. |
| two killed, one started | Refusals until `vouch`, then accepted within 3 s. |
| a disk emptied while another node was down | Stopped until that node returned. The backup's chain went on. |
| two disks emptied at once | The cluster came back from the third. Nothing promises that it always holds everything. |
| one maker silent | The finding named it, and was gone within 8 s. |
| disk full (tmpfs), also across a restart | Dispatch went on, and the node recovered without a restart. |
| rolling restart | 37 s, and no target refused. |

## What it found

- **A node with a full disk said `ready`.** It confirms nothing, so a rolling restart would have taken down a second node
  and the pool with it. Readiness now includes the disk, and `nodes restart` waits. Failing `/v1/health` was the other
  option, but that asks for a restart, which frees no space.
- The full disk gave a critical finding for each pool, and six fill the screen. It is now one.
- **A restarted simulator linked, and 0 of 300 units answered.** Its seed gave the same boot ids with the clocks set back,
  so the nodes rightly dropped every report as a straggler. No drill restarts a simulator. Boot ids now include the time.
- The guide's first draft enrolled before the nodes were up, and the fleet page created one pool twice.

## Keeping the pages true

The tests paste the pages' commands into a real shell, with a JVM for each. Calling the commands in-process would save
about 1.3 s on each, but would leave out quoting, variables, relative paths and `curl`, where a page is most likely to be
wrong. A class-data archive cut the CPU time of `status` from 2.1 s to 1.5 s, and an AOT cache to 1.6 s. Both need a
training run and a class path of jars alone, which the tests do not have, so neither is used.
