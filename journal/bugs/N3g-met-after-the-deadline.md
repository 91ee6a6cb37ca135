# N3g: `met` for power that came after the deadline

Found by: a developer, while fixing or checking related bugs.

**Showed.** In tests that tried to break [N3e](N3e-target-that-seemed-young.md). A restarted replica said `met` for power that came 7 s after the target was due. A coordinator said so at 4.1 s, for a target that had been forwarded over a slow link.

Seed 210 of the seeded pool showed it once too: a restarted coordinator said `met` 8 s after a target was due, as power passed it on the way to a later one. With this fix alone added, the same run says `unconfirmed`.

**Cause.** A replica knows a target's due time only within bounds. The planner is aimed with the latest, so that no power from before the target counts, and it took its deadline from that too.

**Fix.** After the earliest that the deadline can have been, `met` needs a proof from before that time. Bounds within 50 ms count as one time.
N3e's check of the corridor also goes by the earliest time now: without a later revision it had left a lapse untold for 7 s.

**Tests.** `MetOnlyInTimeTest`.

**Cost.** On slow links a target has up to a round trip less in which to be proved, so some that were reached just in time stay `unconfirmed`.
