# R11b: `backup` waited for a paused node again for each pool

Found by: the audit.

**How it showed.** In the audit, a node was paused under a `backup` of seven pools. The command ended after 26 s, not within 20, and told the user to start the node.

**Cause.** `backup` and `restore` go on after a failure, and each further request waited out its own timeout. Without TLS, the two checks alone took the whole 20 s.

**Fix.** Once the node that was named has missed its checks, the command's later requests fail at once (`NodeClient.givingUpOnce`). So they do if it has answered before, and now takes neither a connection nor a check in time. The second check comes sooner, and ends at 17.5 s.

**Test.** `NodeClientTest.aCommandThatGoesOnAsksASilentNodeNoMore`, and `itDoesSoWithTlsToo`.

**Cost.** A node that comes back during that command is not asked again.
