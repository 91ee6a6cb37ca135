# L250: One restore founded the catalog twice

Found by: fresh seed 9100696 of the node world, on 18c182dd.

**Showed.** All disks were lost, and `restore` ran while two of three founders were still down. It then failed for good, since the catalog "was founded twice". No data was lost, but a person had to empty a node.

**Cause.** The word to found anew goes to every founder. The one that ran took it. Another started 0.4 s later, found the word waiting for it, and took it too, before it had heard anybody.

**Fix.** A replica acts on that word only once it has run for a second, in which those that run have polled each other. It then knows of the new log, and joins it.

**Cost.** A restore waits a second longer for a node that has just started.

**Test.** `SelfRepairTest.aFounderThatStartsJustAsTheWordArrivesJoinsThem`.
