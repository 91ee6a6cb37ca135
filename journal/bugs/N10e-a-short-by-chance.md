# N10e: A test expected a `short` that readings could not prove

Found by: a developer, while fixing or checking related bugs.

**Showed.** One more notice in the log shifted a run of `ShortSizeTest`, and real hardware with 70% of its units ignoring commands then got no `short` in 26 s.

**Cause.** Power lacked about 190 kW, of which units out of reach might have given 118. The readings' bounds stayed within two bands of the target, so `unconfirmed` was right, and the earlier `short` was luck.

**Fix.** That run must now raise an alarm in each deadline, and any `short` in it must have the right size. A run with 85% must have a `short`, as before.

**Cost.** None.
