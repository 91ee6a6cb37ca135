# Sungrow SH hybrids, in the mode "External EMS". Older firmware lacks the signed battery power, and cannot be used.
# Sungrow's documents count addresses from 1, so theirs are one higher.
maker: sungrow
met_hardware: false
word_order: low_first
setpoint: battery
timer_s: 12

sources:
  evcc: https://github.com/evcc-io/evcc/blob/bf828a7511fc/templates/definition/meter/sungrow-hybrid.yaml
  openwb: https://github.com/openWB/core/tree/d6a31f0d65/packages/modules/devices/sungrow/sungrow_sh
  openems: https://github.com/OpenEMS/openems/tree/302b129c79/io.openems.edge.sungrow
  mkaiser: https://github.com/mkaiser/Sungrow-SHx-Inverter-Modbus-Home-Assistant/tree/95d08a41

registers:
  rating: {table: input, address: 5000, type: uint16, scale: 100, sources: [evcc, openems]}
  sun: {table: input, address: 5016, type: uint32, sources: [evcc, openwb]}
  battery: {table: input, address: 5213, type: int32, sources: [openwb, mkaiser]}
  converter_rating: {table: input, address: 5627, type: uint16, scale: 100, sources: [evcc, openems]}
  capacity: {table: input, address: 5638, type: uint16, scale: 10, sources: [evcc, mkaiser]}
  export: {table: input, address: 13009, type: int32, sources: [evcc, openwb]}
  charge: {table: input, address: 13022, type: uint16, scale: 0.1, sources: [evcc, openwb]}
  ac: {table: input, address: 13033, type: int32, sources: [openwb, openems]}
  # OpenEMS writes these four all the time. Sungrow warns of frequent writes in general, and names no register.
  ems_mode: {address: 13049, type: uint16, sources: [openems, mkaiser]}
  direction: {address: 13050, type: uint16, sources: [evcc, openems]}
  power: {address: 13051, type: uint16, sources: [evcc, openems]}
  heartbeat: {address: 13079, type: uint16, sources: [openems, mkaiser]}

read:
  ac_w: ac
  battery_w: battery
  sun_w: sun
  grid_w: -export
  charge_pct: charge
  rated_w: rating
  max_charge_w: converter_rating
  max_discharge_w: converter_rating
  capacity_wh: capacity

# A release returns to self-consumption, so no other mode of the owner's is taken over.
requires: {ems_mode: [0, 3]}
steered_if: {ems_mode: 3}

discharge:
  - {ems_mode: 3, direction: 0xBB, power: power_w}
  - {heartbeat: timer_s}
charge:
  - {ems_mode: 3, direction: 0xAA, power: -power_w}
  - {heartbeat: timer_s}
release:
  - {ems_mode: 0, direction: 0xCC, power: 0}
