"""A cluster on this machine, its load, and the faults put on it."""
