# The API of cloud.py.
maker: mock
nodes: [127.0.0.1:7300]
units: batteries.csv
journal: ../../out/gateway

url: http://127.0.0.1:7500
oauth2:
  token_url: http://127.0.0.1:7500/token
  client_id: tidewell
  client_secret_file: client-secret.txt
requests_per_minute: 3000
delay_ms: 500
timer_s: 15
own_control: none

read:
  path: /v1/batteries?cursor=${cursor}
  every_ms: 500
  items: /data
  next: /next
  id: /id
  online: /online
  power_w: {at: /kw, scale: -1000}
  charge_pct: {at: /soc, scale: 100}

set:
  path: /v1/commands
  batch: 1000
  body: '{"commands": ${items}}'
  item: '{"id": ${id}, "kw": ${power}, "seconds": ${duration_s}}'
  scale: -1000
  failed: /failed

release:
  path: /v1/commands
  batch: 1000
  body: '{"commands": ${items}}'
  item: '{"id": ${id}}'
  failed: /failed
