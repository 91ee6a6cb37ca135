# M7b: The stated time in band is off the truth (open)

**Showed.** On real hardware the audit's `in-band` found `in_band_s` off by -3.3 to +4.7% of `requested_s`, where it allows 2%. In virtual time a pool of 30 units on a sharp signal has 184 s stated and 174.1 s true, of 208, and one of 60 has 185 and 170.6. Each is the worst of four seeds. With 60 ideal units all four are within 0.5 s.

**Cause, by reading.** The statement has only mean power for each second, and judges it by a corridor that spans that whole second. A second in which power is partly outside counts as all in or all out.

**Fix.** None was tried.

**Test.** `StatedTimeInBandTest`, which is expected to fail.
