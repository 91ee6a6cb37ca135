# I22: A renewed host hid that its twin's certificate expires

Found by: a tester of the clients and connectors.

**Showed.** On a real node. A maker had two links, one with a certificate that ended in 5 days. The status warned in 26 and in 0 of 80 looks.

**Cause.** A node kept the certificate that each identity showed last.

**Fix.** It keeps the one that ends first, until that has gone unseen for two minutes beside another (`Expiries`).

**Cost.** After a renewal the warning stands for up to three minutes more.

**Test.** `SeveralAuthoritiesTest.aRenewedHostDoesNotHideTheExpiryOfItsTwin`.
