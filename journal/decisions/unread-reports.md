# Followers that leave reports unread

**Problem.** Followers spend 40% of a large pool's loops, and each report is decoded up to three times. The aim was that only the leader decodes, as one half of doubling the units for a core.

**The aim is missed.** Reading reports is a small part of that 40%. The rest is applying the log and sending commands.

## The estimate

Shares of the nodes' CPU without the compilers, at a9617d78c. The first column is 44,000 real units in three pools on three nodes. The second is 30 s of calm in `whole-target` on nine machines.

| % | large pools | full size | of which followers, by their number |
| --- | --: | --: | --: |
| Reading units' sockets | 3.3 | 8.5 | half |
| Inboxes | 0.4 | 0.7 | half |
| Decoding | 2.4 | 3.5 | two thirds |
| A holder's checks, clock pairs and receipts | 2.3 | 3.1 | half |
| The feed: order, boots and open records | 2.7 | 4.7 | over half |
| Keeping reports for a takeover | 0.8 | 1.2 | all |
| Summaries, both ways | 2.1 | 3.1 | |
| The checkpoint | 1.2 | 0.6 | |
| Peers' sockets, for the log too | 8.9 | 4.7 | |
| **The whole way** | **24** | **30** | |

So followers' decoding, feed and keeping are **4 to 6%** of a node, and no design can gain more by them. Most of that cannot go:

- A holder must know each report's slot, boot and clock, since it vouches for it and fences its commands. Its receipts need the first listed record, which is 15 fields into 33.
- Every replica keeps each unit's last open record, for a reboot that may come hours later. That is a row for each report, whether it holds fields or bytes.
- A successor wants each unit's last three reports, so a follower must at least find out whose each is.
