# A few large pools, whose nodes all get half of the processor time that they need for a minute.
name: overload
seed: 7
units: 120000
pools: 6
hardware: real
duration_s: 120
events:
  - {at_s: 50, do: slow_cpu, node: [0, 1, 2], share: 0.5, for_s: 60}
