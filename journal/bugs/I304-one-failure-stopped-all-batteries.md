# I304: A few failing batteries stopped the whole gateway

Found by: the sweep of 0.8.0.

**Showed.** The sound batteries reached 0 of 18 targets when three got 504, one got 401, or the last page got 500. 150 offline batteries of 1,000 took the whole rate. One `Retry-After: 3600` held back every release.

**Cause.** Any three failures were an outage, whose trials all went to the same releases. Releases had no bound on their share, a page was repeated for ever, and each 401 dropped the token.

**Fix.** Each battery and page has a `Backoff`, and batches are halved. `Throttle` counts only first failures, and needs a reading among them. `Requests` shares the rate out. `AccessToken` blames the token once for each battery. See [the decision](../decisions/gateway-believes-readings.md).

**Test.** `OneFailureTest`, `HttpApiTest.oneBatteryThatGets401SpendsOneToken` and `UnrulyApiTest`.

**Cost.** While readings are due, releases get two thirds of the rate, and half if loads are due too. After an outage of writes alone, a release can wait 15 s. An API that tells one battery to wait for over a minute, and means all, gets one more request after 5 s. A first try held all for a minute, which the scene `OneGets429` showed to be too long.
