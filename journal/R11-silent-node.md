# R11: Commands hung on a silent node

**How it showed.** `backup` never ended and kept its lock, or blamed the port, or the node that was asked.

**Cause.** The timeout ended with the answer's head, and the JDK followed redirects unseen.

**Fix.** While `NodeClient` waits it asks the answering node's `/v1/health`, and gives up after two misses or 4 minutes without a byte. It follows redirects itself, and names a replica that is down.

**Test.** `NodeClientTest`.

**Cost.** A scan that sends nothing for 4 minutes is given up.
