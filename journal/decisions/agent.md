# The agent, and how a maker's is tested

## A slow disk is inside the fence

The first agent took one clock reading for a command, closed an expired record, saved a new token, and then compared the
reading with the deadline. With a journal in memory that is one step. Writing the file journal showed that it is not: two
syncs to flash could lie between the reading and the inverter. And a new token comes exactly at a failover, when the
deadline matters. Now the token is saved before the clock is read, the inverter is steered next, and the record of the
replaced command is written last. A power cut between those last two loses a record that was still open, which the
protocol allows.

## A full journal

| option | cost |
| --- | --- |
| drop the oldest record | a delivery that can never be proved |
| merge records | the record no longer lists each command |
| refuse commands | the unit earns nothing until receipts come |

It refuses, and keeps room for the open record too. A receipt counts even on a refused command, so a full unit frees
itself with the first command that reaches it.

## The journal file

Entries have a fixed size, and each repeats the token and the last receipt. So a receipt needs no write, a torn last
entry is told from damage by its place alone, and nothing is rewritten for a command. The mark that is saved is that of
the last record forgotten, not the receipt's own. Otherwise one receipt from the future would erase good records at the
next boot. Damage before the last entry stops the agent, since going on would drop a record without a word.

## Conformance

The test plays the nodes itself, because a real cluster cannot be made to send a stale token or a late command on
demand. It sees only reports, so it works on any device. Each rule has at least one planted flaw that it must catch
(18 flaws, 15 rules), and must pass the Java agent on the HiveMQ client and the Python example on Paho.

Using two clients paid off at once. Paho passed every rule while HiveMQ never got as far as a Hello: it connects with an
empty client id, and the stand-in did not assign one as MQTT 5 requires.

The Python example was also enrolled in a live pool of three nodes. It was commanded from the first revision, and its
records reached the settlement export.
