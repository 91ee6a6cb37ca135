# No mixed releases

0.5.0 could run beside 0.4.0, and paid for it: five separate signals told who was upgraded, about 340 lines acted on them, and seven known issues
existed only while releases were mixed. One gate also misfired for a replica that was merely unheard. The peer protocol was about to change throughout.

| option | for | against |
| --- | --- | --- |
| Keep running beside the release before | An upgrade costs no target | Every redesign needs its old twin, and the twin has faults that cannot be mended from outside |
| One logged cluster version, raised when all can follow | One signal in place of five | The old behaviour must still be kept until it is raised |
| **Restart all together, and put a range of versions into the greeting** | No old behaviour is kept. A later release can offer two versions | One gap in dispatch: see [figures](../../docs/figures.md#an-upgrade) |

## The first start

Somebody will restart one node first. If it wrote to its folder, the earlier release could not take it back, and the cluster would be one node short.
So a release greets the others before it first writes.

- **It waits, and does not exit.** Nodes that are restarted together stop at different moments. The first would see an old one, and exit 2 is not restarted.
- **Only an answer counts.** 0.5.0 hangs up on a greeting of another version, but so does a proxy with nothing behind it. The node asks again in 0.5.0's own words.
- **A node of its own release ends the wait**, or one straggler could keep an emptied node out.
- **A silent node counts as down.** Waiting for it would let a dead machine stop the upgrade. If the others were only paused, the folder is upgraded among them. Nothing is lost,
  and both sides log that the versions differ.

## Formats

The folder's label covers every file, since 0.5.0 reads it first. A damaged label is written anew, so the logs' files and the catalog's have their own new numbers too.
Writing each file in the lowest format that says it all served only mixed releases, and is gone.

The ledger still logs `common_format`. It no longer asks anyone, and only marks where the replay of older cuts ends. A split still waits for a node that is briefly away,
since its shards would otherwise be placed without that node.
