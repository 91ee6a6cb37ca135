# N12e: A wrong energy counter held `restored` back for ever

Found by: a developer who tried to break fixes that others had made.

**Showed.** With a fifth of the counters stuck, or all 7% low, a pool that was back on a steady target got `met` after `met` and no `restored`. Notices that only awaited meters became alarms.
Our agent marks a stuck counter's records as bridged, but cannot see a low one. Other agents need do neither.

**Cause.** [Counters hold good news back](N12c-restored-into-a-fault.md) because they may show a fault before the meter does. Nothing ended that once the meter had caught up and showed none.

**Fix.** What a sound meter has denied for three spans in a row is the counter's own error, and is left out (`CounterGain`). A counter that leaps beyond what its unit could deliver is passed over for two minutes.

**Test.** `RestoredTest.countersThatAreAlwaysWrongDoNotHoldItBack`, `CounterTest`. With all counters 4 s late, and with all stuck, 3,000 targets each under mixed faults had no false `met`, `short` or `restored`.

**Tried and undone.** Scaling the belief by the learned gain. A late counter then seemed further off than before, so the gain may now only excuse a difference.

**Cost.** A counter that sticks still makes alarms of marked notices for up to 30 s. While a counter is passed over, a fault shows only with the meter. So it does if the meter goes on lying plausibly.
