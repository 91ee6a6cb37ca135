# S5b: A hybrid inverter in the sun moved its battery the wrong way

Found by: a developer, while fixing or checking related bugs.

**Showed.** With 2 kW of sun, a setpoint of +1 kW made the battery give 1 kW less, and one of -1 kW 3 kW less. The unit also offered the part of its inverter that the sun took.
And if model 802 had no power at a reconnect, the sun counted as the battery from then on.

**Cause.** Since [S5](S5-house-and-sun.md) the baseline is the battery's alone, and `WSet` was written as that plus the setpoint. But model 704 controls the AC terminals, so `WSet` may include the sun, as 0.4.0 assumed.

**Fix.** The sun is taken with the baseline, added to `WSet`, and taken off `WMax`. `--wset-without-sun` is for inverters that mean the battery alone. A meter of the battery, once found, is kept.

**Test.** `HybridTest`.

**Rejected.** Following the sun while steered: an inverter that curtails it to meet `WSet` would be asked for ever less, and a late model 802 would feed each step back.
Learning what `WSet` means: a battery that lags looks like either kind.

**Cost.** Where `WSet` includes the sun, the battery makes up for its changes: see [S5c](S5c-clouds.md). A hybrid's availability is lower while the sun shines.
