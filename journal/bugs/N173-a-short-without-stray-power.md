# N173: A `short` left out power that was read and set aside

Found by: fresh seed 170145 of the market's world with unasked power.

**Showed.** A battery charged by itself, and a standing target lacked 5.5 kW. Its `short` said 0.35 kW.

**Cause.** The estimate leaves out a reading that no command explains. An `unconfirmed` adds that stray power to its size. But an idle draw took the rest out of the band too, so readings ruled the target out, and a `short` has the estimate alone.

**Rule.** Where stray power is more than a band and more than the estimate lacks, no size is sure. The alarm is then an `unconfirmed` with all of it.

**Cost.** Such a lapse has no `short`.

**Test.** `VerdictsTest.aWarningHasTheLackThatAReadingWhichIsSetAsideShows`.
