# A Victron system with ESS, through its GX device with Venus OS 3.50 or later. Give --rated-kw.
# It is steered by the grid setpoint that Victron keeps out of flash. No source gives that one a timer.
maker: victron
met_hardware: false
modbus_id: 100
setpoint: ac

sources:
  victron: https://github.com/victronenergy/dbus_modbustcp/blob/205bf75/attributes.csv
  evcc: https://github.com/evcc-io/evcc/blob/bf828a7511fc/templates/definition/meter/victron-energy.yaml
  openwb: https://github.com/openWB/core/tree/d6a31f0d65/packages/modules/devices/victron/victron
  hass: https://github.com/sfstar/hass-victron/blob/0a985f2981/custom_components/victron/const.py

registers:
  import_l1: {address: 820, type: int16, sources: [victron, evcc]}
  import_l2: {address: 821, type: int16, sources: [victron, evcc]}
  import_l3: {address: 822, type: int16, sources: [victron, evcc]}
  charging: {address: 842, type: int16, sources: [victron, evcc]}
  charge: {address: 843, type: uint16, sources: [victron, evcc]}
  sun: {address: 850, type: uint16, sources: [victron, evcc]}
  own_setpoint: {address: 2700, type: int16, sources: [victron, hass]}
  grid_setpoint: {address: 2716, type: int32, sources: [victron, openwb]}
  ess_mode: {address: 2902, type: uint16, sources: [victron, openwb]}

read:
  # This is the inverter's DC side. Since battery_w is too, the agent takes 2% off it, and states the rest of up to 9% of
  # losses as doubt, unless the site meter shows the delivery.
  ac_w: [sun, -charging]
  battery_w: -charging
  sun_w: sun
  grid_w: [import_l1, import_l2, import_l3]
  charge_pct: charge
  own_grid_w: own_setpoint

requires: {ess_mode: [1, 2]}

set:
  - {grid_setpoint: grid_w}
# No source has a write that clears this setpoint, so it gets the owner's.
release:
  - {grid_setpoint: own_grid_w}
