# N85: The marked notice of a wind-down had no last word

Found by: a tester of splits.

**Showed.** An operator fell silent during a split. Notices that await meters came under an epoch that was carried on, and nothing followed them.

**Cause.** Such an epoch has no verdict to come, and a target that has run out gets no `restored`.

**Fix.** The coordinator says `unproved` once the pool is at rest. That can be over 30 s later. These notices have no `seq`, [on purpose](N12f-restored-of-a-target-that-ran-out.md).

**Test.** `ControlRoomOrdersTest.aNoticeThatAwaitsTheMetersOfAWindDownHasALastWord`.
