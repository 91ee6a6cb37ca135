# Eight makers' real hardware, and no fault.
name: real-calm
seed: 7
units: 60000
pools: 12
hardware: real
duration_s: 120
