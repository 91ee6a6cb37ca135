# SolarEdge hybrids with one battery, and storage control set to "Remote control".
# Some are reported to show no AC power while they charge from the grid. Such a one fails its probe.
maker: solaredge
met_hardware: false
port: 1502
word_order: low_first
setpoint: battery
# It has no timer_s. Its timer ends the command, but no source says that it lifts the two limits, which would then cap the
# battery's own control for ever. For the same reason it has no steered_if, so each start of the agent puts back what is owed.
# SolarEdge is quoted as warning that changing its Modbus settings again and again may damage the flash.
flash_writes_per_day: 96

sources:
  evcc: https://github.com/evcc-io/evcc/blob/bf828a7511fc/templates/definition/meter/solaredge-hybrid.yaml
  openwb: https://github.com/openWB/core/tree/d6a31f0d65/packages/modules/devices/solaredge/solaredge
  openems: https://github.com/OpenEMS/openems/tree/302b129c79/io.openems.edge.solaredge
  multi: https://github.com/WillCodeForCats/solaredge-modbus-multi/tree/e0811e45

registers:
  ac: {address: 40083, exponent_at: 40084, type: int16, sources: [openwb, multi]}
  export: {address: 40206, exponent_at: 40210, type: int16, sources: [openwb, multi]}
  control_mode: {address: 0xE004, type: uint16, sources: [openwb, openems]}
  default_command: {address: 0xE00A, type: uint16, sources: [openwb, openems]}
  timeout: {address: 0xE00B, type: uint32, flash: true, sources: [openems, multi]}
  # The timer needs this one to be written with every setpoint, so no budget can hold for it.
  command: {address: 0xE00D, type: uint16, sources: [evcc, openems]}
  charge_limit: {address: 0xE00E, type: float32, flash: true, sources: [evcc, openems]}
  discharge_limit: {address: 0xE010, type: float32, flash: true, sources: [evcc, openems]}
  max_charge: {address: 0xE144, type: float32, sources: [evcc, openems]}
  max_discharge: {address: 0xE146, type: float32, sources: [evcc, openems]}
  charging: {address: 0xE174, type: float32, sources: [evcc, openwb]}
  capacity: {address: 0xE17E, type: float32, sources: [evcc, multi]}
  charge: {address: 0xE184, type: float32, sources: [evcc, openwb]}

read:
  ac_w: ac
  battery_w: -charging
  grid_w: -export
  charge_pct: charge
  max_charge_w: max_charge
  max_discharge_w: max_discharge
  capacity_wh: capacity
  charge_limit_w: charge_limit
  discharge_limit_w: discharge_limit

# Its timer returns to the default command, which must be self-consumption.
requires: {control_mode: 4, default_command: 7}

take:
  - {timeout: 12}
discharge:
  - {discharge_limit: power_w}
  - {command: 4}
charge:
  - {charge_limit: -power_w}
  - {command: 3}
release:
  - {command: 7}
  - {charge_limit: as_found}
  - {discharge_limit: as_found}
  - {timeout: as_found}
