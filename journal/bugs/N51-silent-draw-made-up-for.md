# N51: A silent unit's last draw was made up for with no end

Found by: a tester of the fix of N41, which caused it. No release had it.

**Showed.** An idle unit drew 800 W and fell silent. Long after the draw had ended, the pool gave 5.8 kW for 5.

**Cause.** The forecast summed the draw of all units, though only a report ends one.

**Fix.** The draw of a unit that is out of reach is only a doubt. One that fell silent unread under a load is listed as `meter_wrong`, so that the desk can find what holds an alarm.

**Tests.** `UnaskedPowerTest.nobodyMakesUpForTheLastDrawOfASilentUnit` and `aUnitThatFellSilentUnreadUnderALoadIsNamed`.
