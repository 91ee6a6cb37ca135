# Real hardware through the maker outage, the hidden drain and the paused coordinator.
name: real-three-failures
seed: 7
units: 60000
pools: 12
hardware: real
duration_s: 120
activations:
  - {from_s: 35, to_s: 85, level: 1}
events:
  - {at_s: 38.0, do: freeze, units: {maker: m3}, for_s: 45}
  - {at_s: 41.3, do: silence, units: {maker: m1}, for_s: 30}
  - {at_s: 44.7, do: drain, units: {maker: m3}, to_pct: 1}
  - {at_s: 50.7, do: pause, node: {coordinator_of: p01}, for_s: 10}
  - {at_s: 61.0, do: replay, units: {pool: p01}, age_s: 10}
