# X302: A slow TLS handshake backdates a later target (open)

Found by: the sweep of 0.8.0.

**Shows.** If an operator connects while a node stands still, a first target that it sends within the next 5 s is recorded as due that much earlier. The statement's requested energy is then too high.

**Cause.** `Arrivals.ofRequest` adds the handshake's wait to any first request within 5 s, and the coordinator writes that into `due_us`. A wait that is only presumed should shorten the time for a verdict, and never date the record.

**Not mended yet.** No fix was tried.

**Test.** `ArrivalsTest`, marked.
