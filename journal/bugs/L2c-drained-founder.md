# L2c: A drained founder on an old disk led alone while the others ran

Found by: a developer, while fixing or checking related bugs.

**Showed.** In 1 of 600 seeds of the catalog over real logs. The founder of a cluster of one had been drained, and got its disk of that time. It committed entries for a moment, and then learned the directory and dropped them.

**Cause.** A sole voter listens for 2 s, which is enough for a group that calls its members. No group had this node, and the catalog's leader called it only after 2 to 3 s of silence.

**Fix.** The leader sends its own poll, five times a second, to nodes that have been silent for 0.7 s. That shows them a later version and an address, and they ask back.

**Test.** `OldSoleFounderTest`.

**Cost.** Those polls, to eight silent nodes at most. A founder that has been removed is called by nobody, and neither is any while the catalog has no leader: that is the open part of [L2](L2-grown-from-one.md).
