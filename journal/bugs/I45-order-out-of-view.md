# I45: The dashboard hides an order behind an alarm

Found by: a tester of the dashboard, in a browser.

**Showed.** Once a pool on manual had an alarm, no page said that its operator was overridden. No page has an order's author, reason or end.

**Cause.** A pool has one badge, and its view lacks the order.

**Fix.** The view has the order, and a pool's card and page show it whatever the badge says.

**Test.** `PageTest.anOrderStaysInViewBesideAnAlarmWithItsAuthorAndReason`.
