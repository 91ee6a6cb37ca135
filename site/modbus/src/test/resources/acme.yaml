# A make that does not exist.
maker: acme
word_order: low_first
setpoint: battery
timer_s: 60

registers:
  ac: {table: input, address: 100, type: int32}
  charging: {table: input, address: 102, type: float32}
  export: {table: input, address: 110, exponent_at: 112, type: int16}
  charge: {table: input, address: 120, type: uint16, scale: 0.1}
  rating: {table: input, address: 121, type: uint16, scale: 100}
  fault: {table: input, address: 122, type: uint16}
  mode: {address: 0x200, type: uint16}
  direction: {address: 0x201, type: uint16}
  power: {address: 0x202, type: uint32}
  minutes: {address: 0x210, type: uint16, scale: 60}

read:
  ac_w: ac
  battery_w: -charging
  grid_w: -export
  charge_pct: charge
  rated_w: rating

requires: {fault: 0}
steered_if: {mode: 7}

take:
  - {minutes: timer_s}
discharge:
  - {mode: 7, direction: 0xD, power: power_w}
charge:
  - {mode: 7, direction: 0xC, power: -power_w}
release:
  - {mode: 0}
