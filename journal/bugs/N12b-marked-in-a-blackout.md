# N12b: A pool whose units had all tripped only awaited meters

Found by: a developer, while fixing or checking related bugs.

**Showed.** Six seconds into zero power, the warning for a standing target was marked `awaiting_meters`, which is no alarm.

**Cause.** The mark was given while the forecast was in the corridor and silent units held under a band. Units that are steered unheard are in the forecast, and hold nothing once their last known holds have ended.

**Fix.** The units that answer must also be able to give the target. **Test.** `MarkedNoticeTest`. **Cost.** None.
