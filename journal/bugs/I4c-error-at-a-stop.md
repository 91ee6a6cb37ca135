# I4c: An orderly stop logged a failure of the IEC 104 station

Found by: the audit.

**Showed.** Once in an audit: `a background task failed: IEC 104 station`, with `event executor terminated`.

**Cause.** A peer's reply came after the station's thread had ended, and was handed to that thread.

**Fix.** Such a task is dropped, as one for a closed connection always was. **Test.** `StoppingTest`. **Cost.** None.
