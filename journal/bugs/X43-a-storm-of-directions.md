# X43: A node flooded the devices behind a bridge with directions

Found by: a tester of the clients, with 400 devices behind the manual's Mosquitto bridge, four nodes and four shards.

**Showed.** With no fault the pool reached none of 15 targets. Each had its warning.

**Cause.** A bridge sends every report to every node. A node answered each report for a log that it lacks with a `Welcome`, and the broker copied that to every device. So the traffic grew with the square of the devices.

**Fix.** A link is directed at once, and then once a second, or as soon as the catalog has changed.

**Test.** `MisdirectedReportsTest`, and the tester's script on real processes.
