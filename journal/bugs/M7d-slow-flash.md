# M7d: A note on slow flash held up commands and the end of a hold

Found by: a developer who tried to break fixes that others had made.

**Showed.** With a write that hangs, neither agent reported, took a command or released the inverter until it returned.

**Cause.** [Notes](M7c-notes.md) were synced on the agent's one thread. Records are written just after the inverter is steered, but a note comes at any time in a hold, also just before its end.

**Fix.** A thread of its own writes a note. The agent waits 20 ms for it, and leaves out further notes until it is done. No note has a stale file written anew.
One write is under way at most, so a power cut still tears only the last entry.

**Tests.** `StalledFlashTest` and `test_agent.py`.

**Cost.** A record or a new token waits for a note that is under way, so the agent can stand for two syncs after steering, where 0.4.0 stood for one.

**Wear.** With a command every 2 s the example agent made 2.97 syncs a second, and the kernel counted 1.07 GB a day, without the file system's own journal. That is six times the syncs of 0.4.0.
It is the price of the notes, and [the guide](../../docs/operating/sites.md#the-journals-flash) now gives it.
