# I1d: A stuck request replaces a newer setpoint after a failover (open)

**Shows.** An operator steers over IEC 104, falls back to HTTP, and is told the pool's `seq`. All its next requests stick. The coordinator changes, and the operator sends a setpoint again.
A stuck request then replaces it.

**Cause.** A setpoint that follows a setpoint [leaps](../decisions/order-of-targets.md) only if its coordinator has named the `seq` to a client, and a successor does not know of that.
A leap in every new term would close it, and was not tried.

**Test.** `OrderOfTargetsTest`, expected to fail.
