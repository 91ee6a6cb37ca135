# I121: A long revocation list stopped dispatch

**Showed.** Three nodes on two cores, and an operator's list of 100,000 entries. One node was down while five were added. When it started, the two sound nodes accepted 7 of 45 targets, and it was not ready after 75 s.

**Cause.** A starting node asked ten times a second. For each question a peer sorted and encoded its whole list, on the thread that also carries the logs.

**Rule.** No work that grows with outside data runs on a peer's thread. The list is laid out once for each change, on the thread that watches the files (`RevokedLines`). The repeated question gets a version and nothing that grows.
Only if that differs are pieces of 500 lines fetched, one at a time from each peer, and only of the parts whose digests differ.

One open question of any kind was the first plan. A question to a peer that is still starting is lost, so each restart of a cluster would have waited out its 2 s.

**Cost.** One more round trip at a start when the lists differ, and one for each 500 lines. The lines are kept as text, at about 140 bytes each. The peer protocol has a new version.

**Test.** `RevokedLinesTest`, `LongRevocationListTest`.
