# I46: Some of the dashboard's words and figures mislead (open)

Found by: a tester of the dashboard, in a browser.

**Showed.** An alarm of 4 kW read "0.00 MW". An unknown pool "has no such epoch". A pool that was asked for far too much was "Dark", with nearly all units answering. On a quiet fleet, "Reserve in use" and "At risk" came and went, so the page asked for attention each minute.

**Cause.** Amounts take their unit from the sold power. The others are not traced.

**Not yet tried.** Scale each amount by itself, and let a condition last before it is shown.

**Test.** `PageTest.aSmallAmountIsNotShownAsNothing` and `anUnknownPoolIsNotSaidToLackAnEpoch`. The other two have none yet.
