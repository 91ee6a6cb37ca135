# Bounding all clients together

Every limit of 0.3.0 was for one request or one connection. Within those limits, a few clients could still stop a node.

One node with `-Xmx512m`, a pool of 1,000 units, and a target every 100 ms on a new connection. Single runs on a busy 32-core machine,
with 4 cores shown to the JVM.

| load | 0.3.0 | now |
| --- | --- | --- |
| none | accepted in 12 ms (median), 19 ms (worst) | 14, 53 |
| four packets a second of 260,000 reports | 12, 338 | 12, 42; with eight such clients 12, 29 |
| the same of 2,000,000 empty reports | 1,227, 2,015 | 9, 13: the client is closed |
| Hellos of 1,390,000 names | 4 of 9 not accepted | 8, 12: the client is closed. Of 399,000 names, from four clients: 9, 32 |
| 400 unfinished packets of 4 MB | 8, 72; 810 MB resident | 11, 64; 318 MB |
| 150 clients that ask and never read | not run | 9, 22 |
| 3,000 unfinished HTTP requests | 37 of 39 not accepted | all accepted; 11, 1,647 (1,327 and 397 in two more runs) |
| eight uploads of 377 MiB | out of memory | 11, 49; seven got 503 and one 413 |

The worst case under the HTTP storm is a new connection that waits its turn behind thousands of others. We suspect the thread that each is given,
and did not confirm it.

With `-Xmx10g`, one node enrolled 3,000,000 units in two tables while it accepted every target (worst 336 ms), and then answered
Hellos for a million of them (worst 49 ms). With 4 GiB it enrolled them too, but then missed 5 targets of 38 and answered almost no name:
a stored fleet is not a client's cost, and nothing bounds it.

## Who gives way

| option | verdict |
| --- | --- |
| Refuse the newcomer at the limit | The newcomer may be the operator. Without TLS it cannot be told from the others. |
| Shorter timeouts | A client that dials again keeps the places all the same. |
| **Close whoever has kept the node waiting longest** | Healthy clients wait least, so they need no identity to be safe. |

MQTT buffers follow the same rule, by bytes times age: by age alone, slow units with 100 bytes unsent would go first and free nothing.
Uploads pay for memory as their rows arrive. Paying by `Content-Length` would let one idle request hold it all.

## Time on a pool's thread

A smaller packet limit would break clouds that follow the manual, and a limit on bytes a second cannot tell a flood from a million real
units. So a packet is cut at its field boundaries, without being decoded, and links take turns. A flood then delays only itself. The
price is that one Hello of over 4,096 names gets several Welcomes, which the protocol always allowed.

## Bridges

Closing a client that breaks the protocol is the only way to tell its maker, but behind a bridge it cuts off every device. Never closing a
cloud would lose that signal, and the prompt to say Hello after a restore. MQTT 5 has two subscription options that are meant for bridges, and
Mosquitto sets both, so only a client that does is spared.
