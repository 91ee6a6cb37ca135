# OpenEMS and FENECON's FEMS, through the Modbus API with write access. Give --rated-kw.
# The API must list the components _sum and ess0, in that order, since the addresses follow from that.
# No write releases it. Its timer is the API's timeout, and 60 s is the default.
maker: openems
met_hardware: false
setpoint: ac
timer_s: 60

sources:
  openems: https://github.com/OpenEMS/openems/tree/302b129c79/io.openems.edge.controller.api.modbus
  evcc: https://github.com/evcc-io/evcc/blob/bf828a7511fc/templates/definition/meter/openems-modbus.yaml
  tomson: https://github.com/Tomson124/fenecon-modbus/tree/d70219a
  nexowatt: https://github.com/NexoWatt/nexowatt-devices/blob/50e3c7b/lib/templates.json

registers:
  charge: {address: 302, type: uint16, sources: [openems, evcc]}
  ac: {address: 303, type: float32, sources: [openems, tomson]}
  import: {address: 315, type: float32, sources: [openems, evcc]}
  battery: {address: 415, type: float32, sources: [openems, evcc]}
  power: {address: 706, type: float32, sources: [openems, nexowatt]}

read:
  ac_w: ac
  battery_w: battery
  grid_w: import
  charge_pct: charge

set:
  - {power: power_w}
