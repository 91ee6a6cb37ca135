# Real hardware, and a target that jumps every 6 to 20 s.
name: real-sharp
seed: 7
units: 60000
pools: 12
hardware: real
duration_s: 120
shape: sharp
