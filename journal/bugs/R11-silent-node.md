# R11: Commands hung on a silent node

Found by: the outside review of 0.4.0.

**How it showed.** `backup` never ended and kept its lock, or blamed the port, or the node that was asked.

**Cause.** The timeout ended with the answer's head, and the JDK followed redirects unseen.

**Fix.** While `NodeClient` waits it asks the answering node's `/v1/health`, and gives up after two misses or 150 s without a byte. It follows redirects itself, and names a replica that is down.

**Test.** `NodeClientTest`.

**What failed.** With 4 minutes, a relay that cut one connection and passed the checks still held the lock after 200 s. So it did with 150 s, since `backup` waited that long for each of its downloads. A node that has fallen silent once now gets 15 s within any later body.

**Cost.** A scan that sends nothing for 150 s is given up. It has 120 s for its first bytes.
