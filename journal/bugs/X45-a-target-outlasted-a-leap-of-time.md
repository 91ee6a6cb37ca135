# X45: The series had a target for seconds in which it had been replaced

Found by: node seed 1730014, on a405aadf.

**Showed.** Six seconds that were marked `time_in_doubt` had a target which stood at no such time, by any node's clock.

**Cause.** A clock that was 418 s behind had dated the target. The next was dated by a right one, so the first seemed to stand until its keep ended.

**Rule.** If a disputed clock dated a target's last revision, and the next target comes after its keep though no revision says that it ran out, it ends with that revision. Exports of earlier editions are worked out as they were.

**Left.** A leap that is shorter than the keep cannot be told from a pause of the operator. Those seconds are marked.

**Test.** `SeriesTest.itEndsWithItsLastRevisionIfTheTimeThenLeaps`.
