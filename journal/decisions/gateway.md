# One process for a maker's cloud

**Problem.** A bridge over the example agent took a process, connections and a journal for each battery, and had no OAuth2, rate limit or baseline. Its writes blocked the thread that ends holds.

**Design.** Each unit keeps the shipped `Agent`, so the fence, holds and records are written once. Its `Inverter` only notes a setpoint. `Orders` decides what one battery is owed, `Requests` and `Throttle` decide what leaves, and all of that runs in virtual time in tests.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| When a command counts as applied | At once, with the wait for its write stated in `command_delay_ms`. | When the API confirms: with answers of 2 s the pool would take every command for lost. |
| The check before a write | The token is still the highest, the hold runs, and the stated wait has not passed. | The command's own `apply_by_ms`: it is often shorter than the one write in flight, so most writes behind a slow API would be dropped. |
| Writes that the API reorders | Repeat the last once all earlier ones must have landed. | Waiting `delay_ms` between writes: a release would wait too. |
| The journal | One file, and one sync for all changes of a tick. Reports and loads wait for it, and releases do not. | A file for each unit: about three syncs a second for each loaded unit. |
| After a crash | Release those that the journal has as loaded. | Releasing all: 10,000 requests, and it would end what owners had set. |
| The duration | Always `timer_s`, renewed when a hold would outlast it. | The rest of each lease: a write for every keep-alive, about five times as many at 15 s. |
| The baseline | The API's, or zero by the installer's word, or in doubt. | The Modbus agent's: it needs ten looks a second and a site meter. |

## What failed

- **Units first went on reporting in an outage, with no readings**, as the protocol advises for one inverter. The pool took 200 meters for wrong. After a stop of the cloud for 30 s no target was reached in the 78 s that the run had left.
  They are now silent, and so is the cloud's heartbeat. Targets were reached again 4 s after the cloud was back.
- **A moving target is reached and not proved.** Of 20 targets of 200 units, 20 were `met` with a stated delay of 0, which would be untrue. With the true 1.5 s, 2 of 72 were, in a run with faults. Where each target stood for 20 s, 18 of 30 were.
  The proof sets aside a reading while a delayed setpoint may have changed (`SentCommands.mayChangeUndated`), and the pool keeps changing setpoints. That rule was sound for an inverter that may move at any time within the delay, but it bounded the unit from zero up.
  It is now bounded by its readings and the setpoints that can have been in force (`Delivery.boundBySetpoints`). In `trial.py --faults`, 77 of 104 reached targets were then `met`, none falsely, where about 3 in 100 had been.
  The gain needs quick batteries. On twelve lab recipes with delays of 0.7 to 3 s and the usual lags, `met` rose only from 1.3% to 3.4%, with no false bound.
- **After a kill of the gateway**, that run was back on target only after 20 s. A run with one node and no fault before it took 8 s, of which 6 were the restart, and the lab takes 5 s from the agents' return. The cause of the rest is not found.

## What is left

- No real maker's API has been tried. Refresh tokens and other OAuth2 grants need an extension.
- The pool does not know the API's rate. Readings over 10 s apart are served as [slow units](slow-units.md).
- `tidewell conformance` runs behind WireMock and mock-oauth2-server with delays, reordering, 429s, expired tokens and empty pages. The outage of 30 s is not in that run, since the rules need commands to be applied. It is in `GatewayTest` and in `trial.py --faults`.
- The gateway does not offer the ALPN name `tidewell-cloud`.
