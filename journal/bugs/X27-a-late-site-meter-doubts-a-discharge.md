# X27: A late site meter keeps a sound discharge in doubt (open)

Found by: a reader of the changed `FeedInLimitTest`.

**Showed.** A hybrid discharges far from any limit, and its site meter is 1 s late. It is in doubt for 12 s of 120, where the test first allowed 9. Its other three cases keep that limit. No answer is wrong.

**Cause.** Since [S22](S22-ceiling-that-nothing-shows.md) each new peak is doubted, and a late meter makes more of them.

**Test.** `FeedInLimitTest.soIsADischargeBehindALateSiteMeter`, marked.
