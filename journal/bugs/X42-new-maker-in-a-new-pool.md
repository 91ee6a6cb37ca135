# X42: A device that changed pool and maker could not hand in its last records

Found by: a tester of the clients, with the example agent behind two brokers.

**Showed.** One row changed a unit's pool and maker, or the pool changed first. Its agent came up behind the new maker's broker, with its journal. The old pool refused it for good, so its last commands stayed `unheard` and unpaid. Nothing said so.

**Cause.** A retired slot kept the maker that it had. So only the former maker's cloud was told that slot, and the journal was no longer behind that cloud.

**Fix.** A change of maker applies to every slot that the unit has or had, and each remembers the former maker. Any order of the two changes now ends as it did when the maker changed first. The change does not wait for the logs of pools that the unit has left.

A tester of this fix saw that a backup without the catalog would keep such a slot's former maker. It now takes the log's.

**Test.** `NewMakerInANewPoolTest`, `RosterOverlayTest`, and the tester's script on real processes.

**Cost.** A listing shows the new maker on the slots that the unit has left. A unit that was in this state before the upgrade needs its maker changed back and forth.
