# Protocols and formats against their texts

## The problem

Both servers had been tested only against well-behaved outside clients, which shows that the usual path works. It does not show
what a peer is *allowed* to do. Reading for that found one fault that could move batteries wrongly, and over a dozen smaller kinds.

## What was read

| Subject | Source | Limits |
| --- | --- | --- |
| MQTT 5.0, OASIS Standard | A Markdown conversion of the text: sections 1.5, 2, 3.1 to 3.3, 3.8 to 3.14.2, 4.5 to 4.7, 4.9 to 4.12 and 7, and Appendix B up to MQTT-4.12.0-3 | The conversion lacks the tables, so reason codes and property numbers rest on Netty and outside clients. Of 4.13 only its first statement was read. |
| Netty's codec | `MqttDecoder`, and parts of `MqttEncoder` and the builders, at 0bb88a3e06 (4.2.8-SNAPSHOT) | No sources jar of 4.2.21 was to be had. Its `decode` was read as bytecode, and `StandardTest` pins its behaviour. |
| IEC 60870-5-104 and -101 | **Not available.** | Every verdict below rests on the next three rows. |
| lib60870-C, 7a388e3 | `handleMessage`, `handleASDU` and `handleTimeouts` of `cs104_slave.c`; the sending side, `checkMessage` and `handleTimeouts` of `cs104_connection.c`; its time tags, and its encoders of types 1, 36, 50, 63 and 107 | |
| j60870 1.5.0 | The handling of control frames in `Connection` | |
| Two public implementations' notes | A Rust session module that quotes clauses 5.1 to 5.3 and figures 17 and 18; a C++ station's list of public evidence for each link rule | Second-hand. The search that found them does not name their repositories. |

## IEC 104

**The serious one.** A setpoint's age is bounded by the last thing that [proves the master was still sending](iec104-setpoints.md), and
STARTDT counted as proof. But clause 5.3 lets a master send setpoints before STARTDT is confirmed, and lib60870 does not wait. So: the
master switches to a standby node that is paused, sends STARTDT and 100 kW, gives up, and sends 200 kW through a third node. The
paused node wakes, reads STARTDT, takes the 100 kW for fresh, and it replaces the 200 kW. A connection that waited in the kernel's backlog
did the same. Now only an answered test frame is proof, and the station sends one ahead of its confirmation of STARTDT. The cost: a
setpoint that does not wait, on a connection under a second old, is refused.

Each "fixed" has a test that fails without its fix.

| Assumption | Verdict |
| --- | --- |
| STARTDT or a new connection shows that what follows is fresh | **Wrong, fixed.** |
| Numbers start at 0 and wrap at 32,768; a wrong N(S) or N(R) closes | Holds. |
| k stops the sender; w and t2 force an acknowledgement; t1 closes | Holds. t0 is the master's. |
| Data while stopped or stopping closes; STOPDT is confirmed once all is acknowledged | Holds. |
| An acknowledgement while stopped is harmless | Fixed: figure 17 and lib60870 close. |
| Unknown type, cause, common address and object get 44 to 47, negative | Holds. |
| An interrogation has only cause 6 | Fixed: cause 8 is answered with 9, not 45. |
| Any system command may go to the global address | Fixed: the test command may not. |
| A deactivation is good if its select bit is set | Fixed: it was confirmed even after the execution. No source settled the bit's value, so it is now ignored. |
| An interrogation's answer can stand for a change | Fixed: the change lost its time tag. |
| A pool keeps its common address | Fixed: values at the old one stood still and looked good. |
| A read ends while its pool still has the address | Fixed: a late one turned the successor's values invalid until they changed. |
| A master answers a test frame at once, also before STARTDT | Holds for lib60870. |
| The sizes and byte order of setpoints, measurements and the test command; the select bit | The same as lib60870's. |
| A command has one object, and no sequence bit | Stricter than lib60870, which reads the first object of any. The station closes, and logs why. |
| The bits of CP56Time2a, and IV and NT in both quality bytes | j60870 reads the time tags and IV as meant, and the station reads lib60870's tags. NT has lib60870's value, but was not seen live. |

Kept on purpose, and [declared](../../docs/reference/iec104.md):

- **Test frames** go every 250 ms even while data flows, and get 2 s in place of t1. Clause 5.2 sends them only when idle. They are the proof of age.
- **No redundancy groups.** A group has one started connection and one event buffer. Across nodes that needs a replicated buffer, for
  points that all hold their state for seconds. STARTDT sends every current value instead.
- **A late time tag is confirmed negatively.** The standard is remembered to ask for no answer at all, but no source for that was found. Silence would hide a clock fault.
- **Clock synchronisation** is confirmed, and sets nothing.

## MQTT

The old server's verdicts are from reading it. `StandardTest` spells the packets out in hex.

| Statement | Assumption | Verdict |
| --- | --- | --- |
| 2.1.4 | Netty decodes a packet within its Remaining Length | **Wrong.** A field that runs past the end makes it wait, and take the next packet's bytes. `Packets` now cuts the stream first. |
| 3.1.2-24, -25 | A client with a small Maximum Packet Size may be disconnected | Wrong: the message is to be dropped. Dropping 4,096 commands helps nobody, so a batch is split to fit. |
| 3.2.2-19, 3.14.2-3 | A reason always fits | Fixed. |
| 3.1.2-24 | So does a CONNACK, SUBACK or UNSUBACK | Fixed: a limit under 72 bytes is refused, and so are more filters than the answer has room for. |
| 4.7.1.2 | A filter with five levels cannot match a topic with four | Fixed: `#` also matches its parent, so `tidewell/v1/p1/down/#` was wrongly refused. |
| 3.8.3-5, 3.1.2.6, 3.1.2.11.6, -7, -10 | Netty rejects reserved options, a Will QoS of 3, and properties out of range | It does not. `Packets` and `Terms` now do. |
| 3.11.3 | Every UNSUBSCRIBE succeeds | Fixed: a filter that could not have been granted gets 0x11. |
| 3.1.2.9, 3.1.3, 3.3.2.3, 3.14.2 | Netty takes what is rare but allowed: a password alone, binary wills, the largest values, long properties, each short form of DISCONNECT | Holds. |
| 3.1.2-22 | Closing after 1.5 to 2 keep-alives will do | Fixed: 1.5, and a last look of 250 ms, so that a paused node does not drop every link. |
| 3.2.2-12, -13, 3.1.2-11, -13 | A will can be ignored | Fixed: one with QoS or retain is refused. |
| 3.2.2-18, 3.3.1-2, 3.3.4-6, 3.8.3-2, 3.10.3-2, sections 3.1.2.11 and 3.2.2.3 | Netty rejects what the terms rule out | It does not: aliases, DUP, identifiers, shared or empty subscriptions and limits of 0 all passed. `Terms` refuses them. |
| 3.12.4-1, 3.8.4-1, 3.10.4-4 | Answers can be shed with the rest | Fixed: a congested client got no PINGRESP. |
| 3.14.4-1 | Nothing follows a DISCONNECT | Fixed, both ways. |
| 1.5.4-1, -2, 2.1.3-1, 2.2.1-3, 3.1.0, 3.1.2-1 to -3, 3.3.1-4, 3.3.2-2 | Netty checks strings, flags and packet ids | Holds. |
| 3.2.2-15 | The size limit counts the whole packet | `Packets` checks it from the header alone. |
| 3.1.3-6, -7, 3.1.4-3, -6, 3.2.2-9, -10, -21, 4.12.0-1 | Client ids, takeover, the terms in CONNACK | Holds. |
| 4.5 | A node may publish to a client that never subscribed | Holds: a server may assign a subscription. |
| 3.10.4-2 | UNSUBSCRIBE need not stop the downlink | Kept, and declared: the assigned subscription stays. |
| 3.1.2-8 | A will need not be published | Kept: no client could receive it. |
| 1.5.5-1, 2.2.2.2, 3.3.2-14, 3.14.2.2.2, repeated properties | | **Not enforced**: a padded length, a property of another packet type, a wildcard in a Response Topic, and an expiry in DISCONNECT. They change no meaning here. |

**The conformance test had a server of its own**, with no terms in its CONNACK, no UNSUBACK, no keep-alive and a cloud's packet limit.
An agent could pass, and then be refused by a node. Patching it would have left two servers to drift apart again, so both now run the `mqtt` module.

The simulator's client ignores the CONNACK's terms. It is within them by construction: a keep-alive of 60 s, QoS 0, and batches of 500
reports or 10,000 names. The example agent leaves the protocol to Paho.

## As a user

Against `tidewell local` with 1,500 units, without TLS, one run each.

| Client | Trial | Result |
| --- | --- | --- |
| lib60870-C master | Global interrogation, clock, test command, types 50 and 63, STOPDT and a switch, its node killed, a shortfall | Every setpoint was confirmed, the one lost with the node on its repeat. `short` came 240 ms after its setpoint. |
| the same | The paused standby above | The old setpoint was refused, and the echo kept the new one. |
| mosquitto 2.0 clients | MQTT 3.1.1, QoS 1, a will, a wrong topic, a Hello | Each was named, or answered. |
| The example on Paho 1.6.1 | 20 targets, while one node was killed and another paused for 8 s | It applied a command in each of the 20 epochs. |

Two things tripped. `tidewell local` had no IEC 104 port, and the example said nothing about a wrong pool, topic or address. Both are fixed.

## TLS

Read in the source of JDK 25.0.3: `PreSharedKeyExtension.canRejoin`, the session cache and its ticket keys, `PKIXValidator`,
`EndEntityChecker`, `HostnameChecker`, `SNIHostName`, `SunX509KeyManagerImpl` and `X509Factory.readOneBlock`. In Netty at 0bb88a3e06
(4.2.8-SNAPSHOT, while 4.2.21 is used): how `SslHandler` times out, delegates and closes. RFC 5280 was seen only as quoted by
zlint, Boulder and one other implementation. RFC 8446 was not read.

| Assumption | Verdict |
| --- | --- |
| A client must show a certificate, also when it resumes | Holds: a session without a peer is not resumed. |
| A handshake checks expiry and revocation | Not one that resumes, for up to 24 hours. Every port asks `Credentials.identify` afterwards. Tried: a session resumed after its certificate's end got 403. |
| A new context forgets old tickets | Holds: their keys belong to the context. |
| Only a node can be a server | Holds, by extended key usage. |
| Commands check the host name | Holds. Peers are known by their subject instead, and never resume, since their engines name no host. |
| Any host that `pki` takes can be matched | **Wrong, fixed.** A last dot, an empty label and `10.0.0.256` gave a certificate that no client accepts. |
| A replaced certificate is a usable one | **Wrong, fixed.** The key manager shows whatever it has, so another node's or an expired one cost every new connection. |
| A PEM file that is cut short fails to parse | **Wrong, fixed.** The JDK takes a torn last block for the end. Refusing it then let a torn register stop all revoking, so that file alone passes over such a block. |
| A subject may name any number of pools | **Wrong, fixed.** A handshake message has at most 32 KiB. |
| A revocation list needs no extension | **Wrong, fixed.** Sections 5.2.1 and 5.2.3 demand the key's identifier and a number. OpenSSL had not minded. |
| Closing a connection shows that a stream failed | **Wrong for HTTP/1.0, fixed.** It has no chunks, and Netty's close says goodbye in TLS, so part of a table passed for the whole. It now gets a reset, which curl reports. |
| A stalled handshake ends | Holds: the timer runs on the socket's thread, whatever becomes of a delegated task. |

`openssl verify -x509_strict -crl_check` (3.0.19) accepts nodes by IPv4, IPv6 and name, and refuses a revoked identity, and a client as a server.
Left as it is: a command that runs for long may resume with a node whose certificate has expired since, and nothing warns of the authority's own end after 20 years.

## The record's files

Read: Linux's `fsync(2)` and `rename(2)`, and the JDK's `UnixFileSystem.move`. The log's own files are in [what-the-log-assumes](what-the-log-assumes.md#files).

| Assumption | Verdict |
| --- | --- |
| A sync on a fresh descriptor reports a failed write-back | **Wrong, fixed.** The log had been mended, and the segments on whose strength it is trimmed had not. `DraftFile` writes and syncs through one descriptor, as `strace` confirms. |
| A folder that exists has a durable name | Fixed after a failed sync, without a test. A process that is killed between the two calls still leaves one that is not synced. |
| An atomic move is `rename`, and never a copy | Holds. |
| A rename writes through a link | **Wrong, fixed.** `--out` replaced the link itself. |
| One process writes a folder | **Wrong, fixed.** Two backups shared a draft, and two `pki revoke` could each drop the other's serial. Both take a lock. |
| A process's number is not used again | **Wrong in a container, fixed.** What a killed export left blocked the next. |
| A backup's highest segment shows that it has all before | **Wrong, fixed.** |
| A backup may be interrupted anywhere | **Wrong, fixed.** An update wrote its units last, so its segments could have slots that a restore would give to others. |

A fetched segment arrives in pieces, over many turns of the archive's thread. Syncing each piece would cost up to 64 syncs a second for each
pool, beside the log's, and copying the finished file would write it twice. So the transfer keeps its descriptor open.
No test makes a real disk fail its write-back: `DurableTest` uses a device that refuses every sync.

## Parquet

[row-coding](row-coding.md#parquet) has the reading against the format. Plain and hybrid encoding were read again in `Encodings.md` at 0622c46, and
nothing was amiss. An export of 860,000 made-up rows in four row groups, 52,000 of them without a record, equals its CSV in PyArrow 25.0.1, cell for
cell. DuckDB 1.5.6 finds no row in it that the CSV lacks.
