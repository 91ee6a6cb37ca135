# S2: One bad SunSpec reading became the baseline

Found by: the outside review of 0.4.0.

**Showed.** A tenfold reading just before the first setpoint gave 4.7 kW for a target of 2, called `met`.

**Cause.** Each single reading was the baseline, and was summed into the energy.

**Fix.** A reading beyond 1.25 times the rating is none. The baseline is the median of 21 readings, and the power that of three. Five for the baseline are too few: a register that is refreshed once a second shows its wrong value at ten looks.

**Test.** `TrueDeliveryTest.aWrongReading*`.

**Cost.** Power is reported one look (100 ms) later. The baseline follows the house a second late, and the agent joins 2 s later.
