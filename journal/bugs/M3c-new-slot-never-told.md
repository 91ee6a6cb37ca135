# M3c: A unit that stayed linked was never told its new slot

Found by: a developer who tried to break fixes that others had made.

**Showed.** On three real nodes, five units of live clouds were retired and enrolled again. They got no command until their clouds connected anew. 0.4.0 has the same code.

**Cause.** A slot was only ever told in answer to a `Hello`, and a linked client that has a slot says none. The tests said it for the unit.

**Fix.** A log that hears a retired slot says that `Hello` for the client (`RetiredSlots`). It takes the usual way through the node, which finds the new slot in any shard. Agents take a slot from any `Welcome` already.

Telling it once, at the enrolment, was weighed. The new slot's log may be on other nodes than the unit's links, and that message can be lost.

**Test.** `NewSlotTest`.

**Cost.** A retired unit that goes on reporting gets a `Welcome` from each holder every 5 s. With shards, its node asks the others for it.
