# A coordinator sleeps for 10 s. As it wakes, its last commands reach the units again.
name: paused-coordinator
seed: 7
units: 60000
pools: 12
duration_s: 120
activations:
  - {from_s: 35, to_s: 85, level: 1}
events:
  - {at_s: 50.7, do: pause, node: {coordinator_of: p01}, for_s: 10}
  - {at_s: 61.0, do: replay, units: {pool: p01}, age_s: 10}
