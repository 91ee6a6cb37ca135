# Links that come back quickly

## The problem

15,000 TLS links of one node, cut at once, took 40 s to return. The aim is 10 s. The port took 500 connections a second, and the JDK's handshake could not even keep up with that.

## What was measured

`LinkStorm` against one node, with its clients on the same three cores of a busy AMD EPYC. No session is resumed. The times are those of two cuts. CPU is that of the handshake threads.

| | back in, s | dials | CPU a handshake, ms |
| --- | --- | --- | --- |
| The JDK, 500 a second (5d42f7e7) | 42.2, 39.9 | 27,700, 26,600 | 2.0 |
| BoringSSL, for a certificate that the node has not seen | about 17, by its rate | one each | 0.9 |
| and signatures checked once; 4,000 a second; one handshake thread | 21.2, 13.9 | 55,500, 36,800 | 0.26 |
| **and admission that follows the handshakes; two threads** | **8.3, 7.5** | 15,017, 15,000 | 0.26 |

The last two changes were not measured apart. The I/O thread spends a further 0.24 ms on each link.

`rig/link-storm`, with three nodes on a quiet machine of 32 vCPU at 9ac9f4ff, had 15,000 links back in 3.5 to 3.8 s, nine times. The other pools delivered 100%, with a p99 of 30 ms.
The limit of 5,000 a second allows 3 s. Certificates that the node had not seen came at 2,300 a second, so a restarted node needs about 7 s.

## The choices

- **At first only the MQTT port was native,** since the others have few clients. [They followed](#peers-and-http).
- **netty-tcnative 2.0.85**, which our Netty's own list of versions names. It and BoringSSL are under Apache-2.0. Netty takes the JDK's engine where the library does not load.
- **Signatures are checked once** (`CheckedChains`). Netty leaves that check to the JDK, where it cost twice as much as the whole native handshake. Dates are checked each time, and any reload forgets all.
- **Admission follows the queue of handshakes.** A fixed higher rate only filled the lobby, and pushed out handshakes that were half done.
- **The JDK stays where another authority can make units or makers.** BoringSSL refused clients with Ed25519, P-521 and RSA-PSS keys, and its binding has no call to allow them. Our own authority makes only P-256 keys.

A wrong guess: that Netty does BoringSSL's arithmetic on the I/O thread, which would need a brake. The profile showed it on the handshake threads, and the brake, which the table's native rows still had, was taken out.

## What it costs

Two libraries of 3 MB. About 7 KB a link lies outside the heap. Memory did not grow over 75,000 reconnections.
The engines have finalizers, and a storm costs up to 0.2 ms a link in other threads, mostly the collector's. Counting references by hand might save that, and was not tried.

## Peers and HTTP

The JDK's ciphers are quick only once the optimising compiler has reached them, and a restarted node's clients all shake hands at once. So peers and HTTP use BoringSSL too (`PortTls`).
Each port keeps the JDK's where another's authority may certify the other end. For peers that is an authority of the cluster, and for HTTP any. IEC 104 stays with the JDK, which has its TLS 1.2.

The JDK still checks every chain, with the same check for revoked nodes, and each connection's identity is judged as before. Chains may have 32 KB there, as with the JDK, and not the links' 8 KB.

In [a restarted node's first 15 s](cold-nodes.md), the threads of peers, HTTP's sockets and HTTP's handshakes took 3.9 to 4.7 CPU-seconds of 27 before, in four runs. Afterwards peers took 1.3 to 1.5 for 1.7 to 1.9,
HTTP's sockets 0.7 or less for about 1, and its handshakes about 0.25 for 1.3 to 1.8. That is about 2 s, or 8%. A change that made requests cheaper came in the same hour, and was not measured apart.

## A drill whose links do not fit

500,000 units with 5% direct need 16,800 links on each of three nodes, which take 17,000. The check assumed an even share, so the drill waited 300 s for one full node.
It now leaves 5% to spare, and also ends when a node turns a connection away during the start.
