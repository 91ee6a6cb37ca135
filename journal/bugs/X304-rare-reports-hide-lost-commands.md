# X304: Rare reports hide commands that many units lose together (open)

Found by: the sweep of 0.8.0.

**Shows.** If agents report only every few seconds, and many lose their commands between two reports, a `met` can be false. With reports every 8 s, targets were `met` up to 4.2 bands away.

**Cause.** The proof takes the commands between two reports as followed. [N234](N234-commands-that-no-report-confirmed.md) doubts them only for a unit that can report quickly, and adds such doubts as squares.

**Not mended yet.** No fix was tried.

**Test.** `UnconfirmedCommandsTest.norManyUnitsThatAlwaysReportRarelyAndLoseThemTogether`, marked.
