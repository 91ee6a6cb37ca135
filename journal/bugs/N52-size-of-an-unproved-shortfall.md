# N52: A shortfall that readings could not prove was told too small

Found by: `ShortSizeTest.soIsASmallOne`, when one seed's lack of two bands stayed within the proof's bounds, and so got no `short`.

**Showed.** Its alarms told as little as 69% of what was lacking.

**Cause.** An `unconfirmed` counted on retested units before they reported, which a `short` does not.

**Fix.** Both go by the witness that is furthest from the target.

**Test.** The same, which now holds such alarms to the size that it demands of a `short`.
