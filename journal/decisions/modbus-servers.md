# Testing the profiles against servers that were written without them

A server that is written from a profile repeats its mistakes. So the eight servers in `site/modbus/src/test/python/makes` were written from the public sources alone, which each docstring names.
They refuse addresses that they do not model, and each has every way of setting power that its sources give, but for Victron's ESS mode 3. Servers and profiles draw on the same sources, so a mistake in those would pass.

Each was run once with `site/modbus/try-profile` on b669cd9c, all eight at once on two cores. No server's behaviour was changed afterwards, and none refused a request. The rules `trip` and `standby` were skipped.

| Profile | Timer that the probe measured | `tidewell conformance` |
| --- | --- | --- |
| sungrow-sh | 12 s | 23 rules kept |
| victron-gx | none | 22 kept, and `revert` skipped |
| kostal-plenticore | 10 s, as the server is set | 23 kept |
| huawei-sun2000 | 60 s | 24 kept |
| solaredge | 12.1 s | 24 kept |
| sma-sunny-boy-storage | 60 s | 23 kept |
| foxess-h3-smart | 12 s | **`meter-age` broken**, the rest kept |
| openems | 10 s, as the server is set | 23 kept |

Kostal and OpenEMS have no release. With a timer that never ends, the probe failed for both, as it must.

## The broken rule

The message was "it gives a repeated reading a new date". The rule refused a right agent on these servers' meter about once in twenty runs, and [S63](../bugs/S63-a-noisy-meter-broke-the-rule-meter-age.md) has the cause and the fix. The failed run's reports were not kept.
Before the fix, `--only meter,meter-age` was run 16 times for FoxESS and 8 times for Sungrow, and kept the rule each time. After it, one full run for FoxESS kept all 23 rules. The manual does not yet mark FoxESS as tested.

## What a pass does not show

- Victron's probe printed 309 W at the AC terminals, where the server gave 300 W there and 309 W at the battery. So the profile takes a DC power for the AC one. The servers' loss of 3% did not break a rule.
  No answer is wrong for it: the profile has `battery_w`, so the agent claims the DC power less 2%, and states the rest of up to 9% as doubt. `LossesTest` holds that.
- The sources do not say what restarts SolarEdge's timer, or whether its end restores the two power limits. If it does not, a dead agent leaves the battery capped at its last setpoint. No rule looks at that.
  So the profile now has no `timer_s`, and its units state `never`. It still writes the timer of 12 s. It has no `steered_if` either, since an agent that started after that timer had found nothing to release, and left the limits in place.
- That SMA's window lapses after 60 s is a reading of one user's report, in evcc's issue 15881. Optic00/ha-opti-akkusteuerung calls a timer on that window an assumption, and found the general timeout at 600 s.
  The unit states what its probe measured, so that was never believed. The profile now says 600 s, with which the probe waits long enough to find either.
- After those two changes, SolarEdge and SMA were each run once more, on 08e24e13. Both kept 23 rules. SolarEdge's `revert` is now skipped.
- The servers have no sun and no lag, and their house is steady.
