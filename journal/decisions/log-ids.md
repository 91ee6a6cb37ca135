# How the catalog knows that a log may have a record

A log whose replicas all lose their disks is founded again, and looks new. Only something outside it can tell, and that must be stored before the first target is accepted.

| option | against |
| --- | --- |
| Mark a log once it reports an epoch | The first targets come before the mark: [L22](../bugs/L22-lost-before-it-was-noted.md) |
| Hold the first target until the mark is stored | The catalog is then on the path of a target, and that one is late |
| Mark a log once it is founded, and call one lost whose first definition has the mark | A node with an old copy of the directory gives a second founding an unmarked definition first |
| **Store an id of the founding, and take no target until the log has read it back** | An unused log that is lost needs a restore too |

The middle two were thought through and not built. The mark of an epoch stays, for logs whose disks all go back to before their first target, and for a restore.

The id also gives the catalog a proof that needs no report: a log whose id is still awaited steers nothing, and the definition that brings the id brings every earlier change.
