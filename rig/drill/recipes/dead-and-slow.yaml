# One node is dead while another's syncs take 400 ms longer, in either order and both at once.
name: dead-and-slow
seed: 7
units: 6000
pools: 3
hardware: real
duration_s: 130
activations: [{from_s: 60, to_s: 95, level: 0.95}]
events:
  - {at_s: 26, do: slow_disk, node: 1, sync_ms: 400, for_s: 20}
  - {at_s: 30, do: kill, node: 0, for_s: 16}
  - {at_s: 66, do: kill, node: 1, for_s: 20}
  - {at_s: 70, do: slow_disk, node: 2, sync_ms: 400, for_s: 16}
  - {at_s: 105.9, do: kill, node: 2, for_s: 16}
  - {at_s: 105.9, do: slow_disk, node: 0, sync_ms: 400, for_s: 16}
