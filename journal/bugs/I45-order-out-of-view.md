# I45: The dashboard hides an order behind an alarm (open)

Found by: a tester of the dashboard, in a browser.

**Showed.** Once a pool on manual had an alarm, no page said that its operator was overridden. No page has an order's author, reason or end.

**Cause.** A pool has one badge, and its view lacks the order.

**Not yet tried.** Show the order beside the badge.

**Test.** `PageTest.anOrderStaysInViewBesideAnAlarmWithItsAuthorAndReason`.
