# X302: A slow TLS handshake backdates a later target

Found by: the sweep of 0.8.0.

**Showed.** If an operator connects while a node stands still, a first target that it sends within the next 5 s is recorded as due that much earlier. The statement's requested energy is then too high.

**Cause.** `Arrivals.ofRequest` adds the handshake's wait to any first request within 5 s, and the coordinator writes that into `due_us`. A wait that is only presumed should shorten the time for a verdict, and never date the record.

**Fix.** The wait goes into the offer's slack, as the doubt of a way between nodes does. The deadline still allows for it, and the record does not.

**Test.** `ArrivalsTest`. The marked test asked that the deadline lose the wait too, which would have brought [I26](I26-handshake-hid-an-age.md) back. It now asks that the deadline keeps it, and the record does not.

**Cost.** A target that did wait for its handshake, and has no `age_ms` for that, is recorded as due when its request came.
