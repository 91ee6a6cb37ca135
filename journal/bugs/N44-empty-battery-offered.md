# N44: Empty and full batteries were offered in full

Found by: a tester of the verdicts of 0.6.0.

**Showed.** Three inverters reported 0% beside their rated limits. 15 kW were usable, and a target of 6 kW got nothing.

**Cause.** Charge bounded power only if its reading was stale, or the owner kept a backup.

**Fix.** Usable power is always bounded by what the energy sustains for 15 s, both ways.

**Cost.** A battery's last 15 s of energy come at less than full power.

**Test.** `ChargeTest.aBatteryThatIsEmptyOrFullIsNotOfferedThatWayWhateverItsLimits`.
