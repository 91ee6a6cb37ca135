# M201: Sound units were called silent in a pool that was set aside

Found by: the audit's check `available`, in `batteries`, seed 16023, on d19b6500.

**Showed.** An overloaded node set a pool aside for 12 s, until a second before a minute's end. That minute's roll call had 12 units as `silent`, though each had reported twice. They lose that minute's capacity pay.

**Cause.** A roll call listens for the last 12 s of a minute, and was dropped only if its replica did not lead throughout. A pool that is set aside leads, and leaves reports unread.

**Fix.** The ledger is told while reports are left unread, and drops a roll call that this overlaps, as it does after a change of leader. The minute then has no row, which says nothing of any unit.
So no unit of the pool is credited with that minute. Listening on until a full 12 s have been read would keep it, and was not built.

**Test.** `AvailabilityIsCreditedTest.aMinuteInWhoseLastSecondsReportsLayUnreadHasNoRow`.
