# M201: Sound units were called silent in a pool that was set aside (open)

Found by: the audit's check `available`, in `batteries`, seed 16023, on d19b6500.

**Showed.** An overloaded node set a pool aside for 12 s, until a second before a minute's end. That minute's roll call had 12 units as `silent`, though each had reported twice. They lose that minute's capacity pay.

**Cause.** A roll call listens for the last 12 s of a minute, and is dropped only if its replica did not lead throughout. A pool that is set aside leads, and leaves reports unread.

**No fix yet.** The ledger is not told that reports were left unread. Dropping the roll call would leave every unit of the pool without that minute, so the likely rule is to listen on until a full 12 s have been read.
[A patch](../patches/no-roll-call-while-set-aside.patch) drops the roll call, as a change of leader does.
