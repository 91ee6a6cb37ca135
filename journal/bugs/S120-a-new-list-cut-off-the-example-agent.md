# S120: A new revocation list cut off the example agent

**Showed.** The agent's clock was three days behind the desk's, within the dates of all certificates. It got a list that revoked another unit, hung up, and could not link again.

**Cause.** OpenSSL checks a list's dates too, and the Java agent does not. `tidewell pki` dated each list a day before it made it.

**Rule.** Both agents ignore a list's dates. OpenSSL can only ignore all dates, so the example checks those of the node and its authority itself. `pki` also gives each list the dates of its authority, for agents on other stacks. Its number still rises.

**Cost.** Sixteen lines in the example. A list's date no longer says when it was made.

**Test.** `RenewedCertificateTest.aListCountsWhateverItsDates`, `OperatorsAuthorityTest.theClustersOwnListIsAsOldAsItsAuthority`.
