# X304: Rare reports hid commands that many units lost together

Found by: the sweep of 0.8.0.

**Showed.** If agents report only every few seconds, and many lose their commands between two reports, a `met` could be false. With reports every 8 s, targets were `met` up to 4.2 bands away.

**Cause.** The proof took the commands between two reports as followed. [N234](N234-commands-that-no-report-confirmed.md) doubted them only for a unit that can report quickly, and added such doubts as squares.

**Fix.** A report also has the delivery records of the commands that it applied. If reports are over 1.75 s apart, a command with no record may have been lost: the unit may have kept an earlier setpoint, or none once that hold ended. These doubts add up.
The rule of N234 is deleted.

**Not chosen.** Doubting every command between two reports needs no records. But a pool that reports every 5 s would then hardly have a `met` under a moving signal.

**Tests.** `UnconfirmedCommandsTest.norManyUnitsThatAlwaysReportRarelyAndLoseThemTogether` and `butItDoesIfTheyHaveRecordsOfThem`. The sweep's script then had no false `met` in 38 targets.

**Cost.** None shows in the gate. Against its stored rows, `met` is 97.1 for 96.6% in `each-report-5s`, 94.9 for 95.1% in `polled-cloud`, and the same in `each-report-2s`.

**Left.** A keep-alive leaves no record, so a renewal of the same setpoint is taken to have come if the unit takes keep-alives. A lease that ran out between two reports, and was taken up again by a command, is not in the proof. That was read, and not tried.
