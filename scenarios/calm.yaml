# No faults beyond the random silences that every fleet has.
name: calm
seed: 7
units: 60000
pools: 12
duration_s: 120
