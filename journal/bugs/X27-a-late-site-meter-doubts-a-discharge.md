# X27: A late site meter keeps a sound discharge in doubt (open)

Found by: a reader of the changed `FeedInLimitTest`.

**Showed.** A hybrid discharges far from any limit, and its site meter is 1 s late. It is in doubt for 12 s of 120, where the test first allowed 9. Each agent draws the time between its peaks, so of 150 it was 8 to 24 s. With a prompt meter about one agent in ten is over the limit too, with up to 16 s. Both tests so failed now and then. No answer is wrong.

**Cause.** Since [S22](S22-ceiling-that-nothing-shows.md) each new peak is doubted, and a late meter makes more of them.

**Test.** `FeedInLimitTest.andOfAllAlsoBehindALateSiteMeter`, marked, holds 41 agents to that limit with either meter. The one before it holds their median to it.
