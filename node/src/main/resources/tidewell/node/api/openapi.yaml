openapi: 3.1.0
info:
  title: Tidewell
  version: "1"
  description: >-
    Any node takes any request. With TLS a client is known by its certificate, and x-access names the right that an
    operation needs. Without TLS a node listens only on loopback, and every client has every right. Later releases may
    add fields to a response.
servers:
  - url: /
security:
  - certificate: []
  - {}
tags:
  - {name: operator, description: Targets and notices}
  - {name: on-call, description: State and health}
  - {name: fleet, description: Pools and units}
  - {name: cluster, description: Nodes}
  - {name: record, description: The settlement record}
paths:
  /v1/pools/{pool}/targets:
    post:
      operationId: sendTarget
      tags: [operator]
      x-access: operate
      summary: Sends a target
      description: >-
        Any node takes it. Sending the same seq and value again, to any node, is safe, and for the last 2,048 targets
        gives the same epoch. Only `refused` promises that this attempt never takes effect.
      parameters:
        - $ref: "#/components/parameters/pool"
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: "#/components/schemas/Target"}}
      responses:
        "200":
          description: Accepted. It is on a majority's disks.
          content: {application/json: {schema: {$ref: "#/components/schemas/Answer"}}}
        "409":
          description: Refused. The seq is outdated, or was used for another value. Send the next target above last_seq.
          content: {application/json: {schema: {$ref: "#/components/schemas/Answer"}}}
        "422":
          description: Refused. The target makes no sense for this pool, or is too old to meet its deadline.
          content: {application/json: {schema: {$ref: "#/components/schemas/Answer"}}}
        "423":
          description: Refused. The control room has stopped the pool, or steers it by hand. Keep sending.
          content: {application/json: {schema: {$ref: "#/components/schemas/Answer"}}}
        "503":
          description: Refused here and now. Another node may take it.
          content: {application/json: {schema: {$ref: "#/components/schemas/Answer"}}}
        "504":
          description: Unknown. It may yet take effect, so send it again.
          content: {application/json: {schema: {$ref: "#/components/schemas/Answer"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/pools/{pool}/order:
    get:
      operationId: lastOrder
      tags: [fleet]
      x-access: watch
      summary: The control room's last order
      parameters:
        - $ref: "#/components/parameters/pool"
      responses:
        "200":
          description: Number 0 with the action resume, if the pool has had none.
          content: {application/json: {schema: {$ref: "#/components/schemas/Order"}}}
        "307": {$ref: "#/components/responses/Elsewhere"}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: giveOrder
      tags: [fleet]
      x-access: intervene
      summary: Stops a pool, steers it by hand, or gives it back to its operator
      description: Sending the same order again is safe. After a 503 it may have been taken.
      parameters:
        - $ref: "#/components/parameters/pool"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [action, after]
              properties:
                action: {enum: [stop, manual, resume]}
                after: {type: integer, description: "The number of the pool's last order."}
                kw: {type: number, description: "For manual. Positive for discharge, and at most sold_kw either way."}
                until: {type: string, description: "For manual. A time with its offset, within 24 hours."}
                reason: {type: string, maxLength: 200, description: "Manual needs one."}
      responses:
        "200":
          description: Accepted. It is on a majority's disks, and its number is the epoch.
          content: {application/json: {schema: {$ref: "#/components/schemas/Answer"}}}
        "307": {$ref: "#/components/responses/Elsewhere"}
        "409":
          description: Refused. The pool's last order is another.
          content: {application/json: {schema: {$ref: "#/components/schemas/Answer"}}}
        "422":
          description: Refused. It makes no sense for this pool.
          content: {application/json: {schema: {$ref: "#/components/schemas/Answer"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/notices:
    get:
      operationId: followNotices
      tags: [operator]
      x-access: listen
      summary: Follows the notices of the pools that this node replicates
      description: >-
        The data of each event is a Notice (see the schemas). Listen to every node, and drop repeats of
        (pool, epoch, kind, repeat). A comment comes at least once a second. An event named `gap` says that notices
        were missed; notices.csv has them.
      parameters:
        - $ref: "#/components/parameters/lastEventId"
      responses:
        "200":
          description: Server-sent events, without end.
          content: {text/event-stream: {}}
        default: {$ref: "#/components/responses/Error"}
  /v1/verdicts:
    get:
      operationId: followVerdicts
      tags: [operator]
      x-access: listen
      summary: Follows the notices and the good news, so that every target gets a verdict
      description: >-
        The same as /v1/notices, with the kinds `met`, `unproved` and `restored` too. A client raises its own alarm for a target
        that has no verdict by its deadline.
      parameters:
        - $ref: "#/components/parameters/lastEventId"
      responses:
        "200":
          description: Server-sent events, without end.
          content: {text/event-stream: {}}
        default: {$ref: "#/components/responses/Error"}
  /v1/alarms:
    get:
      operationId: followAlarms
      tags: [operator]
      x-access: listen
      summary: Follows the alarms of the pools that this node replicates, one for each pool and episode
      description: >-
        The data of each event is an Alarm (see the schemas). Each pool's newest comes at once, and again when it
        begins, changes its cause or severity, or ends. Listen to every node, and merge events by pool and id.
      responses:
        "200":
          description: Server-sent events, without end.
          content: {text/event-stream: {}}
        default: {$ref: "#/components/responses/Error"}
  /v1/incidents:
    get:
      operationId: incidents
      tags: [on-call]
      x-access: read_alarms
      summary: The recent alarms of all pools, as incidents
      description: Those that stand come first, and then the newest. It covers the last 16 alarms of each pool.
      responses:
        "200":
          description: The incidents.
          content: {application/json: {schema: {$ref: "#/components/schemas/Incidents"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/incidents/{id}/ack:
    post:
      operationId: acknowledge
      tags: [on-call]
      x-access: intervene
      summary: Acknowledges an incident
      description: It goes into the record of each of the incident's pools. Sending the same again adds nothing.
      parameters:
        - {name: id, in: path, required: true, description: "That of the incident, or of any of its alarms.", schema: {type: string}}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                note: {type: string, maxLength: 200, description: One line.}
      responses:
        "200":
          description: A majority of the replicas of each of `pools` has it on disk.
          content:
            application/json:
              schema:
                type: object
                required: [id, pools, failed_pools]
                properties:
                  id: {type: string}
                  pools: {type: array, items: {type: string}}
                  failed_pools: {type: array, items: {type: string}, description: "Their logs did not confirm it in time."}
        default: {$ref: "#/components/responses/Error"}
  /v1/conditions:
    get:
      operationId: followConditions
      tags: [operator]
      x-access: listen
      summary: Follows the conditions of the pools that this node replicates, such as a reserve that is being spent
      description: >-
        An event for each pool at once, and another whenever its conditions change. Each has `pool`, `epoch`,
        `conditions` and `uncovered_kw`, as in the status. `conditions` is empty once the replica has left this node.
      responses:
        "200":
          description: Server-sent events, without end.
          content: {text/event-stream: {}}
        default: {$ref: "#/components/responses/Error"}
  /v1/status:
    get:
      operationId: nodeStatus
      tags: [on-call]
      x-access: read_filtered
      summary: This node and the pools that it replicates
      responses:
        "200":
          description: Answered locally.
          content: {application/json: {schema: {$ref: "#/components/schemas/NodeStatus"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/overview:
    get:
      operationId: overview
      tags: [on-call]
      x-access: watch
      summary: The whole cluster, with what is wrong and what to do
      responses:
        "200":
          description: At most half a second old.
          content: {application/json: {schema: {$ref: "#/components/schemas/Overview"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/pools/{pool}/troubles:
    get:
      operationId: listTroubles
      tags: [on-call]
      x-access: watch
      summary: Lists a pool's silent and misbehaving units, worst first, a page at a time
      parameters:
        - $ref: "#/components/parameters/pool"
        - {name: offset, in: query, schema: {type: integer, minimum: 0, default: 0}}
        - {name: limit, in: query, schema: {type: integer, minimum: 0, maximum: 10000, default: 100}}
      responses:
        "200":
          description: The list is live, so a unit whose trouble changes between two pages may be in both, or in neither.
          content: {application/json: {schema: {$ref: "#/components/schemas/Troubles"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/health:
    get:
      operationId: health
      tags: [on-call]
      x-access: anyone
      summary: Fails with 503 only if a restart would help
      responses:
        "200":
          description: Healthy.
          content: {application/json: {schema: {type: object, properties: {healthy: {const: true}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/ready:
    get:
      operationId: ready
      tags: [on-call]
      x-access: anyone
      summary: Fails with 503 until every pool on this node is ready and whole
      responses:
        "200":
          description: Ready.
          content: {application/json: {schema: {type: object, properties: {ready: {const: true}}}}}
        default: {$ref: "#/components/responses/Error"}
  /metrics:
    get:
      operationId: metrics
      tags: [on-call]
      x-access: scrape
      summary: Metrics for Prometheus
      responses:
        "200":
          description: Text format 0.0.4.
          content: {text/plain: {schema: {type: string}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/openapi.yaml:
    get:
      operationId: description
      tags: [on-call]
      x-access: anyone
      summary: This description
      responses:
        "200":
          description: OpenAPI 3.1.
          content: {application/yaml: {}}
        default: {$ref: "#/components/responses/Error"}
  /v1/nodes/{node}/vouch:
    post:
      operationId: vouch
      tags: [on-call]
      x-access: vouch
      summary: Lets a restarted node take part without hearing from all other replicas
      description: >-
        Only for a disk that was neither replaced nor restored. Otherwise accepted targets may be lost. It needs an admin
        identity, or that node's own.
      parameters:
        - $ref: "#/components/parameters/node"
        - name: gone
          in: query
          description: >-
            Nodes to give up for good, with commas between. What only they hold is lost, and they can come back only
            with an empty data folder.
          schema: {type: string}
        - name: damaged
          in: query
          description: Lets the node's damaged logs go on. What they have lost, and no running node holds, is lost for good.
          schema: {type: boolean}
      responses:
        "200":
          description: The groups that were waiting.
          content: {application/json: {schema: {$ref: "#/components/schemas/Vouched"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/pools:
    get:
      operationId: listPools
      tags: [fleet]
      x-access: read_filtered
      summary: Lists pools and their settings
      parameters:
        - $ref: "#/components/parameters/stale"
      responses:
        "200":
          description: The pools.
          content: {application/json: {schema: {type: object, properties: {pools: {type: array, items: {$ref: "#/components/schemas/Pool"}}}}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: editPools
      tags: [fleet]
      x-access: edit_fleet
      summary: Creates or changes pools, all or none
      description: >-
        The columns are pool, sold_kw, and any other setting of a Pool.
      parameters:
        - name: leap
          in: query
          description: Set by `tidewell restore`. Tokens and epochs of these new pools, and of all later ones, count from above it.
          schema: {type: integer, format: int64, minimum: 0}
        - $ref: "#/components/parameters/dryRun"
        - $ref: "#/components/parameters/ticket"
        - $ref: "#/components/parameters/file"
        - $ref: "#/components/parameters/ignore"
        - $ref: "#/components/parameters/move"
        - $ref: "#/components/parameters/oddRatings"
        - $ref: "#/components/parameters/overBackup"
      requestBody:
        required: true
        content:
          text/csv: {schema: {type: string}}
      responses:
        "200":
          description: What changed, or in a dry run would change.
          content: {application/json: {schema: {$ref: "#/components/schemas/Changes"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/limits:
    get:
      operationId: listLimits
      tags: [fleet]
      x-access: read_filtered
      summary: Lists the grid's limits that have not ended, in the areas of the pools that the caller may read
      parameters:
        - $ref: "#/components/parameters/stale"
      responses:
        "200":
          description: The limits, and each pool's part of them.
          content: {application/json: {schema: {$ref: "#/components/schemas/Limits"}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: editLimits
      tags: [fleet]
      x-access: edit_fleet
      summary: Loads the grid's limits, all rows or none
      description: >-
        The columns are area, from, until, max_up_kw, max_down_kw and reference. A row replaces what its area had under its
        reference for that time. Of several references the least holds. It is confirmed once every pool in the area has logged it.
        A limit that comes too late for its start is confirmed only from the answer's holds_from.
      parameters:
        - $ref: "#/components/parameters/dryRun"
        - $ref: "#/components/parameters/ticket"
        - $ref: "#/components/parameters/file"
        - $ref: "#/components/parameters/tableZone"
        - $ref: "#/components/parameters/ignore"
        - $ref: "#/components/parameters/move"
        - $ref: "#/components/parameters/oddRatings"
      requestBody:
        required: true
        content:
          text/csv: {schema: {type: string}}
      responses:
        "200":
          description: What changed, or in a dry run would change.
          content: {application/json: {schema: {$ref: "#/components/schemas/Changes"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/limits/withdraw:
    post:
      operationId: withdrawLimits
      tags: [fleet]
      x-access: edit_fleet
      summary: Lifts the grid's limits, both ways
      description: The columns are area, and optionally from, until and reference. A row with no reference lifts all of its area's.
      parameters:
        - $ref: "#/components/parameters/dryRun"
        - $ref: "#/components/parameters/ticket"
        - $ref: "#/components/parameters/file"
        - $ref: "#/components/parameters/tableZone"
        - $ref: "#/components/parameters/ignore"
        - $ref: "#/components/parameters/move"
        - $ref: "#/components/parameters/oddRatings"
      requestBody:
        required: true
        content:
          text/csv: {schema: {type: string}}
      responses:
        "200":
          description: What changed, or in a dry run would change.
          content: {application/json: {schema: {$ref: "#/components/schemas/Changes"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/schedule:
    get:
      operationId: listSchedule
      tags: [fleet]
      x-access: read_filtered
      summary: Lists what pools have sold, from the quarter-hour in progress on
      parameters:
        - $ref: "#/components/parameters/stale"
      responses:
        "200":
          description: A row for each stretch in which nothing changes.
          content: {application/json: {schema: {type: object, properties: {schedule: {type: array, items: {$ref: "#/components/schemas/Scheduled"}}}}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: editSchedule
      tags: [fleet]
      x-access: edit_fleet
      summary: Loads what pools have sold, all rows or none
      description: The columns are those of Scheduled. Without until, a row is one quarter-hour. The past is never changed.
      parameters:
        - $ref: "#/components/parameters/dryRun"
        - $ref: "#/components/parameters/ticket"
        - $ref: "#/components/parameters/file"
        - $ref: "#/components/parameters/tableZone"
        - $ref: "#/components/parameters/ignore"
        - $ref: "#/components/parameters/move"
        - $ref: "#/components/parameters/oddRatings"
      requestBody:
        required: true
        content:
          text/csv: {schema: {type: string}}
      responses:
        "200":
          description: What changed, or in a dry run would change.
          content: {application/json: {schema: {$ref: "#/components/schemas/Changes"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/schedule/proposal:
    get:
      operationId: proposeSchedule
      tags: [fleet]
      x-access: watch_filtered
      summary: Proposes the energy that each pool should trade next, to stay charged
      description: For the first quarter-hour that begins after the notice. It changes nothing.
      parameters:
        - {name: notice_minutes, in: query, schema: {type: integer, minimum: 0, maximum: 240, default: 30}}
        - {name: csv, in: query, description: "Gives the table that editSchedule loads.", schema: {type: boolean}}
      responses:
        "200":
          description: A row for each pool whose charge is known.
          content:
            text/csv: {schema: {type: string}}
            application/json:
              schema:
                type: object
                required: [schedule, unknown]
                properties:
                  schedule: {type: array, items: {$ref: "#/components/schemas/Scheduled"}}
                  unknown: {type: array, items: {type: string}, description: "Pools that are stopped or on manual, with no coordinator, or with most units unheard."}
        default: {$ref: "#/components/responses/Error"}
  /v1/pools/{pool}/units:
    get:
      operationId: listUnits
      tags: [fleet]
      x-access: read
      summary: Lists a pool's units, a page at a time
      parameters:
        - $ref: "#/components/parameters/pool"
        - $ref: "#/components/parameters/fromSlot"
        - $ref: "#/components/parameters/area"
        - $ref: "#/components/parameters/connectionId"
        - $ref: "#/components/parameters/group"
        - $ref: "#/components/parameters/tag"
      responses:
        "200":
          description: One page.
          content: {application/json: {schema: {$ref: "#/components/schemas/Units"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/pools/{pool}/test:
    get:
      operationId: showTest
      tags: [fleet]
      x-access: read
      summary: The pool's prequalification test, until it is forgotten
      parameters:
        - $ref: "#/components/parameters/pool"
      responses:
        "200":
          description: Times are seconds of UTC. With no test there is only now_s.
          content:
            application/json:
              schema:
                type: object
                required: [now_s]
                properties:
                  now_s: {type: integer}
                  group: {type: string, description: Empty for the whole pool.}
                  units: {type: integer}
                  from_s: {type: integer}
                  until_s: {type: integer}
                  back_s: {type: integer, description: When its units serve the pool again.}
                  stopped: {type: boolean}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: beginTest
      tags: [fleet]
      x-access: edit_fleet
      summary: Takes units out of dispatch, and has them follow these steps
      description: The same group and steps change nothing until that test is stopped or forgotten. A stopped pool refuses a new one, so a node without a replica of the pool redirects. `tidewell prequalify` also judges it.
      parameters:
        - $ref: "#/components/parameters/pool"
        - $ref: "#/components/parameters/dryRun"
        - $ref: "#/components/parameters/ticket"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [seconds, kw]
              properties:
                group: {type: string, description: Without one all units are tested.}
                seconds: {type: array, maxItems: 3000, items: {type: integer, minimum: 1}, description: How long each step lasts.}
                kw: {type: array, maxItems: 3000, items: {type: number}, description: Its power. Positive is discharge.}
      responses:
        "200":
          description: What changed, or in a dry run would change.
          content: {application/json: {schema: {$ref: "#/components/schemas/Changes"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/pools/{pool}/test/stop:
    post:
      operationId: stopTest
      tags: [fleet]
      x-access: edit_fleet
      summary: Ends a test before its last step
      parameters:
        - $ref: "#/components/parameters/pool"
        - {name: from_s, in: query, required: true, description: Names the test. Any other is left alone., schema: {type: integer}}
        - $ref: "#/components/parameters/dryRun"
        - $ref: "#/components/parameters/ticket"
      responses:
        "200":
          description: What changed, or in a dry run would change.
          content: {application/json: {schema: {$ref: "#/components/schemas/Changes"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/pools/{pool}/test/forget:
    post:
      operationId: forgetTest
      tags: [fleet]
      x-access: edit_fleet
      summary: Forgets a test that is over
      parameters:
        - $ref: "#/components/parameters/pool"
        - {name: from_s, in: query, required: true, description: Names the test. Any other is left alone., schema: {type: integer}}
        - $ref: "#/components/parameters/dryRun"
        - $ref: "#/components/parameters/ticket"
      responses:
        "200":
          description: What changed, or in a dry run would change.
          content: {application/json: {schema: {$ref: "#/components/schemas/Changes"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/labels:
    get:
      operationId: listLabels
      tags: [fleet]
      x-access: read_filtered
      summary: Names the labels that any unit has
      responses:
        "200":
          description: Of connection_id, group, area and tags. A grid operator is shown no tags.
          content:
            application/json:
              schema: {type: object, required: [columns], properties: {columns: {type: array, items: {type: string}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/ticket:
    get:
      operationId: getTicket
      tags: [fleet]
      x-access: take_ticket
      summary: Dates a change that is about to be sent to this node
      responses:
        "200":
          description: The value for the header Tidewell-Ticket.
          content:
            application/json:
              schema: {type: object, required: [ticket], properties: {ticket: {type: string}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/units:
    post:
      operationId: editUnits
      tags: [fleet]
      x-access: edit_fleet
      summary: Enrols or changes units, all or none
      description: >-
        The columns are unit, pool, maker, link, discharge_kw, charge_kw and capacity_kwh, and optionally
        owner, standing, meter_lag_ms, meter_error_pct, command_gap_ms, revert_ms, command_delay_ms, reading_every_ms
        and writes_per_day.
      parameters:
        - $ref: "#/components/parameters/dryRun"
        - $ref: "#/components/parameters/ticket"
        - $ref: "#/components/parameters/move"
        - $ref: "#/components/parameters/file"
        - $ref: "#/components/parameters/oddRatings"
        - $ref: "#/components/parameters/overBackup"
        - $ref: "#/components/parameters/tableZone"
        - $ref: "#/components/parameters/ignore"
      requestBody:
        required: true
        content:
          text/csv: {schema: {type: string}}
      responses:
        "200":
          description: What changed, or in a dry run would change.
          content: {application/json: {schema: {$ref: "#/components/schemas/Changes"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/units/{unit}:
    get:
      operationId: findUnit
      tags: [fleet]
      x-access: read
      summary: Finds a unit by name
      parameters:
        - $ref: "#/components/parameters/unit"
      responses:
        "200":
          description: Every slot that it has had, the present one first.
          content: {application/json: {schema: {$ref: "#/components/schemas/Units"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/nodes:
    get:
      operationId: listNodes
      tags: [cluster]
      x-access: watch
      summary: Lists nodes and the replicas that are moving
      responses:
        "200":
          description: The nodes.
          content: {application/json: {schema: {$ref: "#/components/schemas/Nodes"}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: addNode
      tags: [cluster]
      x-access: administer
      summary: Adds a node, or replaces one
      parameters:
        - $ref: "#/components/parameters/dryRun"
        - $ref: "#/components/parameters/ticket"
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: "#/components/schemas/NewNode"}}
      responses:
        "200":
          description: What changed, or in a dry run would change.
          content: {application/json: {schema: {$ref: "#/components/schemas/Changes"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/nodes/rebalance:
    post:
      operationId: rebalance
      tags: [cluster]
      x-access: intervene
      summary: Evens out the load over the nodes
      parameters:
        - $ref: "#/components/parameters/dryRun"
        - $ref: "#/components/parameters/ticket"
      responses:
        "200":
          description: What changed, or in a dry run would change.
          content: {application/json: {schema: {$ref: "#/components/schemas/Changes"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/nodes/refound:
    post:
      operationId: refound
      tags: [cluster]
      x-access: administer
      summary: Before a restore, makes a cluster with no pool of the nodes that run
      description: Send it only if no node of the lost cluster can come back with its data.
      parameters:
        - $ref: "#/components/parameters/dryRun"
        - $ref: "#/components/parameters/ticket"
      responses:
        "200":
          description: What changed, or in a dry run would change.
          content: {application/json: {schema: {$ref: "#/components/schemas/Changes"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/nodes/{node}/drain:
    post:
      operationId: drainNode
      tags: [cluster]
      x-access: administer
      summary: Moves all replicas off a node
      parameters:
        - $ref: "#/components/parameters/node"
        - $ref: "#/components/parameters/dryRun"
        - $ref: "#/components/parameters/ticket"
      responses:
        "200":
          description: What changed, or in a dry run would change.
          content: {application/json: {schema: {$ref: "#/components/schemas/Changes"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/nodes/{node}/remove:
    post:
      operationId: removeNode
      tags: [cluster]
      x-access: administer
      summary: Drains a node and takes it out of the cluster
      parameters:
        - $ref: "#/components/parameters/node"
        - $ref: "#/components/parameters/dryRun"
        - $ref: "#/components/parameters/ticket"
      responses:
        "200":
          description: What changed, or in a dry run would change.
          content: {application/json: {schema: {$ref: "#/components/schemas/Changes"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/nodes/{node}/rest:
    post:
      operationId: restNode
      tags: [cluster]
      x-access: intervene
      summary: Moves coordinators off a node, before a restart
      parameters:
        - $ref: "#/components/parameters/node"
        - $ref: "#/components/parameters/dryRun"
        - $ref: "#/components/parameters/ticket"
      responses:
        "200":
          description: What changed, or in a dry run would change.
          content: {application/json: {schema: {$ref: "#/components/schemas/Changes"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/nodes/{node}/resume:
    post:
      operationId: resumeNode
      tags: [cluster]
      x-access: intervene
      summary: Ends a drain or a rest
      parameters:
        - $ref: "#/components/parameters/node"
        - $ref: "#/components/parameters/dryRun"
        - $ref: "#/components/parameters/ticket"
      responses:
        "200":
          description: What changed, or in a dry run would change.
          content: {application/json: {schema: {$ref: "#/components/schemas/Changes"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/pools/{pool}/epochs/{epoch}:
    get:
      operationId: readEpoch
      tags: [record]
      x-access: read
      summary: All that is known of one epoch
      parameters:
        - $ref: "#/components/parameters/pool"
        - $ref: "#/components/parameters/epoch"
        - $ref: "#/components/parameters/unitQuery"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - $ref: "#/components/parameters/day"
        - $ref: "#/components/parameters/zone"
        - $ref: "#/components/parameters/asOf"
        - $ref: "#/components/parameters/seal"
        - $ref: "#/components/parameters/epochQuery"
      responses:
        "200":
          description: The epoch.
          content: {application/json: {schema: {$ref: "#/components/schemas/Epoch"}}}
        "307": {$ref: "#/components/responses/Elsewhere"}
        default: {$ref: "#/components/responses/Error"}
  /v1/pools/{pool}/settlement.csv:
    get:
      operationId: commands
      tags: [record]
      x-access: read
      summary: Every command, with the delivery reported for it
      parameters:
        - $ref: "#/components/parameters/pool"
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - $ref: "#/components/parameters/day"
        - $ref: "#/components/parameters/zone"
        - $ref: "#/components/parameters/epochQuery"
        - $ref: "#/components/parameters/unitQuery"
        - $ref: "#/components/parameters/asOf"
        - $ref: "#/components/parameters/seal"
        - name: shard
          in: query
          description: Only the rows of this shard, or with `none` those of the pool's own log. Not with as_of or seal.
          schema: {type: string}
        - $ref: "#/components/parameters/area"
        - $ref: "#/components/parameters/connectionId"
        - $ref: "#/components/parameters/group"
        - $ref: "#/components/parameters/tag"
        - $ref: "#/components/parameters/owner"
      responses:
        "200":
          description: Streamed. It is complete as of the request, or the connection breaks.
          content: {text/csv: {}}
        "307": {$ref: "#/components/responses/Elsewhere"}
        default: {$ref: "#/components/responses/Error"}
  /v1/pools/{pool}/settlement.parquet:
    get:
      operationId: commandsParquet
      tags: [record]
      x-access: read
      summary: The same rows as settlement.csv
      parameters:
        - $ref: "#/components/parameters/pool"
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - $ref: "#/components/parameters/day"
        - $ref: "#/components/parameters/zone"
        - $ref: "#/components/parameters/epochQuery"
        - $ref: "#/components/parameters/unitQuery"
        - $ref: "#/components/parameters/asOf"
        - $ref: "#/components/parameters/seal"
        - $ref: "#/components/parameters/area"
        - $ref: "#/components/parameters/connectionId"
        - $ref: "#/components/parameters/group"
        - $ref: "#/components/parameters/tag"
        - $ref: "#/components/parameters/owner"
      responses:
        "200":
          description: Streamed. It is complete as of the request, or the connection breaks.
          content: {application/vnd.apache.parquet: {}}
        "307": {$ref: "#/components/responses/Elsewhere"}
        default: {$ref: "#/components/responses/Error"}
  /v1/pools/{pool}/unreported.csv:
    get:
      operationId: unreported
      tags: [record]
      x-access: read
      summary: The commands whose units have not yet reported
      parameters:
        - $ref: "#/components/parameters/pool"
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - $ref: "#/components/parameters/day"
        - $ref: "#/components/parameters/zone"
        - $ref: "#/components/parameters/epochQuery"
        - $ref: "#/components/parameters/unitQuery"
        - $ref: "#/components/parameters/asOf"
        - $ref: "#/components/parameters/seal"
        - $ref: "#/components/parameters/area"
        - $ref: "#/components/parameters/connectionId"
        - $ref: "#/components/parameters/group"
        - $ref: "#/components/parameters/tag"
        - $ref: "#/components/parameters/owner"
      responses:
        "200":
          description: Streamed. It is complete as of the request, or the connection breaks.
          content: {text/csv: {}}
        "307": {$ref: "#/components/responses/Elsewhere"}
        default: {$ref: "#/components/responses/Error"}
  /v1/pools/{pool}/availability.csv:
    get:
      operationId: availability
      tags: [record]
      x-access: read
      summary: How each unit stood, minute by minute
      parameters:
        - $ref: "#/components/parameters/pool"
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - $ref: "#/components/parameters/day"
        - $ref: "#/components/parameters/zone"
        - $ref: "#/components/parameters/unitQuery"
        - $ref: "#/components/parameters/asOf"
        - $ref: "#/components/parameters/seal"
        - $ref: "#/components/parameters/area"
        - $ref: "#/components/parameters/connectionId"
        - $ref: "#/components/parameters/group"
        - $ref: "#/components/parameters/tag"
      responses:
        "200":
          description: Streamed. It is complete as of the request, or the connection breaks.
          content: {text/csv: {}}
        "307": {$ref: "#/components/responses/Elsewhere"}
        default: {$ref: "#/components/responses/Error"}
  /v1/pools/{pool}/series.csv:
    get:
      operationId: series
      tags: [record]
      x-access: read
      summary: The pool second by second, as it was shown live and as its records settled it
      parameters:
        - $ref: "#/components/parameters/pool"
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - $ref: "#/components/parameters/day"
        - $ref: "#/components/parameters/zone"
        - name: step
          in: query
          description: The seconds in a row.
          schema: {type: integer, enum: [1, 2, 4, 10], default: 1}
        - name: tested
          in: query
          description: The series of the units under test, in place of the pool's. It is settled only with resettle.
          schema: {type: boolean, default: false}
        - name: resettle
          in: query
          description: Work the settled power out from the units' records as they stand, which takes as long as a statement.
          schema: {type: boolean, default: false}
        - $ref: "#/components/parameters/asOf"
        - $ref: "#/components/parameters/seal"
      responses:
        "200":
          description: Streamed. It is complete as of the request, or the connection breaks.
          content: {text/csv: {}}
        "307": {$ref: "#/components/responses/Elsewhere"}
        default: {$ref: "#/components/responses/Error"}
  /v1/pools/{pool}/impossible.csv:
    get:
      operationId: impossible
      tags: [record]
      x-access: read
      summary: The commands whose records cannot be true, and are not paid
      parameters:
        - $ref: "#/components/parameters/pool"
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - $ref: "#/components/parameters/day"
        - $ref: "#/components/parameters/zone"
        - $ref: "#/components/parameters/epochQuery"
        - $ref: "#/components/parameters/unitQuery"
        - $ref: "#/components/parameters/asOf"
        - $ref: "#/components/parameters/seal"
        - $ref: "#/components/parameters/area"
        - $ref: "#/components/parameters/connectionId"
        - $ref: "#/components/parameters/group"
        - $ref: "#/components/parameters/tag"
        - $ref: "#/components/parameters/owner"
      responses:
        "200":
          description: Streamed. It is complete as of the request, or the connection breaks.
          content: {text/csv: {}}
        "307": {$ref: "#/components/responses/Elsewhere"}
        default: {$ref: "#/components/responses/Error"}
  /v1/pools/{pool}/revisions.csv:
    get:
      operationId: revisions
      tags: [record]
      x-access: read
      summary: A row for each revision
      parameters:
        - $ref: "#/components/parameters/pool"
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - $ref: "#/components/parameters/day"
        - $ref: "#/components/parameters/zone"
        - $ref: "#/components/parameters/epochQuery"
        - $ref: "#/components/parameters/asOf"
        - $ref: "#/components/parameters/seal"
      responses:
        "200":
          description: Streamed. It is complete as of the request, or the connection breaks.
          content: {text/csv: {}}
        "307": {$ref: "#/components/responses/Elsewhere"}
        default: {$ref: "#/components/responses/Error"}
  /v1/pools/{pool}/notices.csv:
    get:
      operationId: notices
      tags: [record]
      x-access: read
      summary: A row for each notice
      parameters:
        - $ref: "#/components/parameters/pool"
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - $ref: "#/components/parameters/day"
        - $ref: "#/components/parameters/zone"
        - $ref: "#/components/parameters/epochQuery"
        - $ref: "#/components/parameters/asOf"
        - $ref: "#/components/parameters/seal"
      responses:
        "200":
          description: Streamed. It is complete as of the request, or the connection breaks.
          content: {text/csv: {}}
        "307": {$ref: "#/components/responses/Elsewhere"}
        default: {$ref: "#/components/responses/Error"}
  /v1/pools/{pool}/changes.csv:
    get:
      operationId: changes
      tags: [record]
      x-access: read_owners
      summary: Who changed what and when, with the values before and after
      description: It names owners, so a grid operator gets 403.
      parameters:
        - $ref: "#/components/parameters/pool"
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - $ref: "#/components/parameters/day"
        - $ref: "#/components/parameters/zone"
        - $ref: "#/components/parameters/unitQuery"
        - $ref: "#/components/parameters/asOf"
        - $ref: "#/components/parameters/seal"
      responses:
        "200":
          description: Streamed. It is complete as of the request, or the connection breaks.
          content: {text/csv: {}}
        "307": {$ref: "#/components/responses/Elsewhere"}
        default: {$ref: "#/components/responses/Error"}
  /v1/pools/{pool}/alarms.csv:
    get:
      operationId: alarmHistory
      tags: [record]
      x-access: read_alarms
      summary: Each time that an alarm was raised, changed, ended or acknowledged
      description: It names the staff, so a grid operator gets 403.
      parameters:
        - $ref: "#/components/parameters/pool"
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - $ref: "#/components/parameters/day"
        - $ref: "#/components/parameters/zone"
        - $ref: "#/components/parameters/asOf"
        - $ref: "#/components/parameters/seal"
      responses:
        "200":
          description: Streamed. It is complete as of the request, or the connection breaks.
          content: {text/csv: {}}
        "307": {$ref: "#/components/responses/Elsewhere"}
        default: {$ref: "#/components/responses/Error"}
  /v1/pools/{pool}/unmatched.csv:
    get:
      operationId: unmatched
      tags: [record]
      x-access: read
      summary: A row for each record whose command a restore lost
      parameters:
        - $ref: "#/components/parameters/pool"
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - $ref: "#/components/parameters/day"
        - $ref: "#/components/parameters/zone"
        - $ref: "#/components/parameters/epochQuery"
        - $ref: "#/components/parameters/unitQuery"
        - $ref: "#/components/parameters/asOf"
        - $ref: "#/components/parameters/seal"
        - $ref: "#/components/parameters/area"
        - $ref: "#/components/parameters/connectionId"
        - $ref: "#/components/parameters/group"
        - $ref: "#/components/parameters/tag"
      responses:
        "200":
          description: Streamed. It is complete as of the request, or the connection breaks.
          content: {text/csv: {}}
        "307": {$ref: "#/components/responses/Elsewhere"}
        default: {$ref: "#/components/responses/Error"}
  /v1/pools/{pool}/statement.csv:
    get:
      operationId: statement
      tags: [record]
      x-access: read
      summary: The pool's statement for one day
      parameters:
        - $ref: "#/components/parameters/pool"
        - $ref: "#/components/parameters/dayRequired"
        - $ref: "#/components/parameters/zone"
        - $ref: "#/components/parameters/asOf"
        - $ref: "#/components/parameters/seal"
      responses:
        "200":
          description: By quarter-hour.
          content: {text/csv: {}}
        "307": {$ref: "#/components/responses/Elsewhere"}
        default: {$ref: "#/components/responses/Error"}
  /v1/pools/{pool}/energy.csv:
    get:
      operationId: energy
      tags: [record]
      x-access: read
      summary: A day's energy, for each unit or for each value of a label
      parameters:
        - $ref: "#/components/parameters/pool"
        - {name: day, in: query, required: true, schema: {type: string}}
        - {name: by, in: query, description: "connection_id, group, area or a tag.", schema: {type: string}}
        - {name: step, in: query, schema: {enum: [5m, 15m], default: 15m}}
        - $ref: "#/components/parameters/zone"
        - $ref: "#/components/parameters/area"
        - $ref: "#/components/parameters/connectionId"
        - $ref: "#/components/parameters/group"
        - $ref: "#/components/parameters/tag"
        - $ref: "#/components/parameters/asOf"
        - $ref: "#/components/parameters/seal"
      responses:
        "200":
          description: Streamed. It is complete as of the request, or the connection breaks.
          content: {text/csv: {}}
        "307": {$ref: "#/components/responses/Elsewhere"}
        default: {$ref: "#/components/responses/Error"}
  /v1/pools/{pool}/grounds.csv:
    get:
      operationId: grounds
      tags: [record]
      x-access: read
      summary: What one day's statements rest on, for `tidewell statement`
      parameters:
        - $ref: "#/components/parameters/pool"
        - $ref: "#/components/parameters/dayRequired"
        - $ref: "#/components/parameters/zone"
        - $ref: "#/components/parameters/asOf"
        - $ref: "#/components/parameters/seal"
      responses:
        "200":
          description: A digest of each revision's commands, and the commands that have no record.
          content: {text/csv: {}}
        "307": {$ref: "#/components/responses/Elsewhere"}
        default: {$ref: "#/components/responses/Error"}
  /v1/pools/{pool}/owners.csv:
    get:
      operationId: owners
      tags: [record]
      x-access: read_accounts
      summary: The owners' statements for one day
      parameters:
        - $ref: "#/components/parameters/pool"
        - $ref: "#/components/parameters/dayRequired"
        - $ref: "#/components/parameters/zone"
        - $ref: "#/components/parameters/owner"
        - $ref: "#/components/parameters/asOf"
        - $ref: "#/components/parameters/seal"
      responses:
        "200":
          description: By owner.
          content: {text/csv: {}}
        "307": {$ref: "#/components/responses/Elsewhere"}
        default: {$ref: "#/components/responses/Error"}
  /v1/pools/{pool}/roster.csv:
    get:
      operationId: roster
      tags: [record]
      x-access: read_owners
      summary: The units as the pool's own log has them
      parameters:
        - $ref: "#/components/parameters/pool"
        - $ref: "#/components/parameters/seal"
      responses:
        "200":
          description: By slot.
          content: {text/csv: {}}
        "307": {$ref: "#/components/responses/Elsewhere"}
        default: {$ref: "#/components/responses/Error"}
  /v1/pools/{pool}/conditions.json:
    get:
      operationId: conditions
      tags: [record]
      x-access: read
      summary: The past ratings, grid limits and tests of the pool, for `tidewell offer`
      parameters:
        - $ref: "#/components/parameters/pool"
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/seal"
      responses:
        "200":
          description: From that time, or from as far back as retention has left the record whole.
          content: {application/json: {schema: {type: object}}}
        "307": {$ref: "#/components/responses/Elsewhere"}
        default: {$ref: "#/components/responses/Error"}
  /v1/pools/{pool}/settings.bin:
    get:
      operationId: loggedSettings
      tags: [record]
      x-access: copy
      summary: The settings as the pool's own log has them, for `tidewell backup`
      parameters:
        - $ref: "#/components/parameters/pool"
        - $ref: "#/components/parameters/seal"
      responses:
        "200":
          description: A `PoolSettings` of log.proto.
          content: {application/octet-stream: {}}
        "307": {$ref: "#/components/responses/Elsewhere"}
        default: {$ref: "#/components/responses/Error"}
  /v1/pools/{pool}/moves.bin:
    get:
      operationId: moves
      tags: [record]
      x-access: copy
      summary: The units of the pool's own log that have moved, are moving or have had another maker, for `tidewell backup`
      parameters:
        - $ref: "#/components/parameters/pool"
        - $ref: "#/components/parameters/seal"
      responses:
        "200":
          description: By slot, each a `Unit` of log.proto behind its length.
          content: {application/octet-stream: {}}
        "307": {$ref: "#/components/responses/Elsewhere"}
        default: {$ref: "#/components/responses/Error"}
  /v1/pools/{pool}/checkpoint.txt:
    get:
      operationId: checkpoint
      tags: [record]
      x-access: read
      summary: The signed head of the chain of sealed segments
      parameters:
        - $ref: "#/components/parameters/pool"
        - $ref: "#/components/parameters/asOf"
        - $ref: "#/components/parameters/seal"
      responses:
        "200":
          description: The checkpoint.
          content: {text/plain: {schema: {type: string}}}
        "307": {$ref: "#/components/responses/Elsewhere"}
        default: {$ref: "#/components/responses/Error"}
  /v1/pools/{pool}/proof.json:
    get:
      operationId: proof
      tags: [record]
      x-access: read_accounts
      summary: One unit's rows, with the hashes that tie them to a checkpoint
      parameters:
        - $ref: "#/components/parameters/pool"
        - $ref: "#/components/parameters/unitRequired"
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - $ref: "#/components/parameters/day"
        - $ref: "#/components/parameters/zone"
        - $ref: "#/components/parameters/epochQuery"
        - $ref: "#/components/parameters/asOf"
        - $ref: "#/components/parameters/seal"
      responses:
        "200":
          description: For `tidewell verify`.
          content: {application/json: {schema: {type: object}}}
        "307": {$ref: "#/components/responses/Elsewhere"}
        default: {$ref: "#/components/responses/Error"}
  /v1/logs/{log}/head:
    get:
      operationId: logHead
      tags: [record]
      x-access: copy
      summary: How far one log's chain has come
      parameters:
        - $ref: "#/components/parameters/log"
        - $ref: "#/components/parameters/seal"
      responses:
        "200":
          description: For other nodes, which answer for a pool with shards. It may change with any release.
          content: {application/octet-stream: {}}
        default: {$ref: "#/components/responses/Error"}
  /v1/logs/{log}/tail:
    get:
      operationId: logTail
      tags: [record]
      x-access: copy
      summary: One log's unsealed entries
      parameters:
        - $ref: "#/components/parameters/log"
        - $ref: "#/components/parameters/epochQuery"
      responses:
        "200":
          description: For other nodes, which answer for a pool with shards. It may change with any release.
          content: {application/octet-stream: {}}
        default: {$ref: "#/components/responses/Error"}
  /v1/logs/{log}/links/{page}:
    get:
      operationId: logLinks
      tags: [record]
      x-access: copy
      summary: A page of one log's links
      parameters:
        - $ref: "#/components/parameters/log"
        - {name: page, in: path, required: true, schema: {type: integer}}
      responses:
        "200":
          description: For other nodes, which answer for a pool with shards. It may change with any release.
          content: {application/octet-stream: {}}
        default: {$ref: "#/components/responses/Error"}
  /v1/logs/{log}/segments/{number}:
    get:
      operationId: logSegment
      tags: [record]
      x-access: copy
      summary: One segment of one log
      parameters:
        - $ref: "#/components/parameters/log"
        - {name: number, in: path, required: true, schema: {type: integer}}
      responses:
        "200":
          description: For other nodes, which answer for a pool with shards. It may change with any release.
          content: {application/octet-stream: {}}
        default: {$ref: "#/components/responses/Error"}
  /v1/pools/{pool}/segments.zip:
    get:
      operationId: segments
      tags: [record]
      x-access: read
      summary: Sealed segments, for a backup or as evidence
      parameters:
        - $ref: "#/components/parameters/pool"
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - $ref: "#/components/parameters/day"
        - $ref: "#/components/parameters/zone"
        - $ref: "#/components/parameters/epochQuery"
        - $ref: "#/components/parameters/unitQuery"
        - $ref: "#/components/parameters/asOf"
        - $ref: "#/components/parameters/seal"
        - $ref: "#/components/parameters/after"
        - {name: through, in: query, description: "With after: the last segment to give.", schema: {type: integer}}
        - {name: shard, in: query, description: "The segments of this shard, and not the pool's own.", schema: {type: integer}}
        - {name: links, in: query, description: Lists all links in one file in the place of stubs., schema: {enum: [packed]}}
      responses:
        "200":
          description: The segments.
          content: {application/zip: {}}
        "307": {$ref: "#/components/responses/Elsewhere"}
        default: {$ref: "#/components/responses/Error"}
  /v1/pools/{pool}/segments/{number}:
    put:
      operationId: uploadSegment
      tags: [record]
      x-access: administer
      summary: Uploads a segment of a backup to a pool that has no record yet
      parameters:
        - $ref: "#/components/parameters/pool"
        - $ref: "#/components/parameters/number"
      requestBody:
        required: true
        content:
          application/octet-stream: {}
      responses:
        "200":
          description: Stored on this node.
          content: {application/json: {schema: {type: object, properties: {stored: {type: integer}}}}}
        "307": {$ref: "#/components/responses/Elsewhere"}
        default: {$ref: "#/components/responses/Error"}
  /v1/fleet:
    get:
      operationId: saveFleet
      tags: [record]
      x-access: copy
      summary: Every pool and unit at one version of the catalog, for `tidewell backup`
      responses:
        "200":
          description: A SavedFleet of saved.proto.
          content: {application/octet-stream: {}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: restoreFleet
      tags: [record]
      x-access: administer
      summary: Loads the pools and units of a backup, for `tidewell restore`
      requestBody:
        required: true
        content: {application/octet-stream: {}}
      responses:
        "200":
          description: The pools that were left as they are, each with the reason.
          content: {application/json: {schema: {type: object, properties: {refused: {type: object}, warnings: {type: array, items: {type: string}}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/backups:
    post:
      operationId: reportBackup
      tags: [record]
      x-access: report_backup
      summary: Says that a backup is whole, for the metric of its age
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [copy, taken_us]
              properties:
                copy: {enum: [local, offsite]}
                taken_us: {type: integer, format: int64, description: "Microseconds of UTC. A time to come counts as now."}
      responses:
        "200":
          description: The nodes that run have noted it.
          content:
            application/json:
              schema:
                type: object
                required: [not_on]
                properties:
                  not_on: {type: array, items: {type: integer}, description: "The nodes that did not."}
        default: {$ref: "#/components/responses/Error"}
  /v1/revocations:
    get:
      operationId: revocations
      tags: [record]
      x-access: copy
      summary: The certificates that this node knows to be revoked, for `tidewell backup`
      responses:
        "200":
          description: Their serial numbers in hexadecimal, and in `issuers` for each the SHA-256 of its authority's public key, or `any`.
          content: {application/json: {schema: {type: object, properties: {serials: {type: array, items: {type: string}}, issuers: {type: array, items: {type: string}}}}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: revoke
      tags: [record]
      x-access: administer
      summary: Has every node refuse these certificates for good, for `tidewell restore`
      description: Without `issuers`, each number is refused of any authority.
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, required: [serials], properties: {serials: {type: array, items: {type: string}}, issuers: {type: array, items: {type: string}}}}}}
      responses:
        "200":
          description: The nodes that did not confirm it.
          content: {application/json: {schema: {type: object, properties: {not_on: {type: array, items: {type: integer}}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/pools/{pool}/restoration:
    get:
      operationId: restoration
      tags: [record]
      x-access: administer
      summary: Whether the log of a pool or shard is blank, lost or restored
      parameters:
        - $ref: "#/components/parameters/pool"
      responses:
        "200":
          description: For `tidewell restore`.
          content: {application/json: {schema: {type: object, properties: {blank: {type: boolean}, lost: {type: boolean}, restored_from: {type: string}, whole: {type: boolean}, segments: {type: integer}}}}}
        "307": {$ref: "#/components/responses/Elsewhere"}
        default: {$ref: "#/components/responses/Error"}
  /v1/pools/{pool}/segments/{number}/restore:
    post:
      operationId: restore
      tags: [record]
      x-access: administer
      summary: Has the pool carry on the uploaded chain that ends with this segment, or an empty record for 0
      parameters:
        - $ref: "#/components/parameters/pool"
        - $ref: "#/components/parameters/number"
        - {name: leap, in: query, description: "Where tokens and epochs go on from. By default it is worked out for this log.", schema: {type: integer}}
      responses:
        "200":
          description: Where tokens and epochs go on from.
          content: {application/json: {schema: {type: object, properties: {token_base: {type: integer}, epoch_base: {type: integer}}}}}
        "307": {$ref: "#/components/responses/Elsewhere"}
        default: {$ref: "#/components/responses/Error"}
components:
  securitySchemes:
    certificate: {type: mutualTLS, description: Made by `tidewell pki`.}
  responses:
    Error:
      description: A 503 is worth sending again, to this node or another. A 4xx is not.
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
    Elsewhere:
      description: This node does not replicate the pool. Location names one that does.
      headers: {Location: {schema: {type: string}}}
      content: {application/json: {schema: {type: object, properties: {location: {type: string}}}}}
  parameters:
    stale:
      name: stale
      in: query
      description: Answers from this node's own copy, however old. Without it the list is current, or the answer is 503.
      schema: {type: boolean}
    pool:
      name: pool
      in: path
      required: true
      schema: {type: string}
    unit:
      name: unit
      in: path
      required: true
      schema: {type: string}
    node:
      name: node
      in: path
      required: true
      schema: {type: integer}
    epoch:
      name: epoch
      in: path
      required: true
      schema: {type: integer, format: int64}
    number:
      name: number
      in: path
      required: true
      description: A segment's number.
      schema: {type: integer}
    lastEventId:
      name: Last-Event-ID
      in: header
      description: The last id seen, from any node. Without it the stream starts 10 s back.
      schema: {type: string}
    ticket:
      name: Tidewell-Ticket
      in: header
      description: From this node's /v1/ticket. The change gets 503 if another of its kind has come over a second after that.
      schema: {type: string}
    dryRun:
      name: dry_run
      in: query
      description: Says what would change, and changes nothing.
      schema: {type: boolean}
    move:
      name: move
      in: query
      description: Allows a unit to change its pool.
      schema: {type: boolean}
    overBackup:
      name: over_backup
      in: query
      description: Set by `tidewell restore`. The table is newer than the backup, whose awards and planned sales give way to it.
      schema: {type: boolean}
    oddRatings:
      name: odd_ratings
      in: query
      description: Allows units' ratings that look as if they were in the wrong unit.
      schema: {type: boolean}
    ignore:
      name: ignore
      in: query
      description: Columns that are to have no effect, with commas between them. Any other that is not read is refused.
      schema: {type: string}
    tableZone:
      name: zone
      in: query
      description: For times without an offset, such as Europe/Berlin.
      schema: {type: string}
    file:
      name: file
      in: query
      description: What messages call the table.
      schema: {type: string}
    area: {name: area, in: query, description: "Only the units in this area of the grid. A row of the record goes by the labels of its time.", schema: {type: string}}
    connectionId: {name: connection_id, in: query, description: "Only the units at this grid connection. A row of the record goes by the labels of its time.", schema: {type: string}}
    group: {name: group, in: query, description: "Only the units in this group. A row of the record goes by the labels of its time.", schema: {type: string}}
    tag: {name: "tag_*", in: query, explode: true, description: "Only the units with these tags, such as tag_feeder=F7.", schema: {type: object, additionalProperties: {type: string}}}
    fromSlot:
      name: from_slot
      in: query
      schema: {type: integer}
    from:
      name: from
      in: query
      schema: {type: string, format: date-time}
    to:
      name: to
      in: query
      schema: {type: string, format: date-time}
    day:
      name: day
      in: query
      description: In place of from and to.
      schema: {type: string, format: date}
    dayRequired:
      name: day
      in: query
      required: true
      schema: {type: string, format: date}
    zone:
      name: zone
      in: query
      description: The time zone of day, such as Europe/Berlin.
      schema: {type: string, default: UTC}
    epochQuery:
      name: epoch
      in: query
      schema: {type: integer, format: int64}
    unitQuery:
      name: unit
      in: query
      schema: {type: string}
    unitRequired:
      name: unit
      in: query
      required: true
      schema: {type: string}
    owner:
      name: owner
      in: query
      schema: {type: string}
    limit:
      name: limit
      in: query
      description: The most commands to list.
      schema: {type: integer}
    log:
      name: log
      in: path
      required: true
      description: A pool's name, or POOL~N for its shard N.
      schema: {type: string}
    asOf:
      name: as_of
      in: query
      description: Answers as the record stood when this segment was sealed.
      schema: {type: integer}
    after:
      name: after
      in: query
      description: Every segment after this one, whatever the selection.
      schema: {type: integer}
    seal:
      name: seal
      in: query
      description: First seals all that is not yet sealed.
      schema: {type: boolean}
  schemas:
    Error:
      type: object
      required: [error]
      properties:
        error: {type: string, description: "The cause, and what to do."}
    Target:
      type: object
      required: [seq, target_kw]
      properties:
        seq: {type: integer, format: int64, description: "From 0 up, and higher for each new target of the pool."}
        target_kw: {type: number, description: "Positive is upward regulation, unless the pool has offtake_positive."}
        age_ms: {type: number, description: "How long ago it was due. Deadlines count from then."}
    Answer:
      type: object
      required: [answer]
      properties:
        answer: {enum: [accepted, refused, unknown]}
        epoch: {type: integer, format: int64, description: "If accepted."}
        outdated: {const: true, description: "It was accepted, but the pool does not follow it, or no longer."}
        cause: {enum: [invalid, conflict, overridden, unavailable], description: "If refused."}
        reason: {type: string, description: "Unless accepted."}
        last_seq: {type: integer, format: int64, description: "The pool's, if the target is refused for not being above it."}
    Notice:
      type: object
      required: [pool, epoch, kind, kw, cause, node, raised]
      properties:
        pool: {type: string}
        epoch: {type: integer, format: int64}
        epoch_unconfirmed: {const: true, description: "The node does not know whether this target was accepted. If it was not, its epoch goes to another, so go by seq."}
        seq: {type: integer, format: int64, description: "Absent for epoch 0, in a notice about the schedule while no target is in force, and if the node no longer knows it."}
        kind: {enum: [short, unconfirmed, operator_silent, overridden, met, unproved, restored], description: "The last three only as verdicts."}
        repeat: {type: integer, description: "0 in a target's first verdict. It tells the epoch's later notices apart, and has gaps."}
        awaiting_meters: {type: boolean, description: "An unconfirmed whose outcome is not known yet. It is no alarm, and no word that the pool delivers."}
        kw: {type: number, description: "The power that is missing by the estimate, signed like the pool's targets."}
        least_kw: {type: number, description: "With most_kw, what was possible. Both are absent where no estimate gave kw."}
        most_kw: {type: number}
        unheard_kw: {type: number, description: "In each met: the nameplates of the units that had no reading. The proof takes them to have given no power of their own."}
        time_unconfirmed: {const: true, description: "In a met whose target had none a period before it. It counts from its arrival less its age_ms, and nothing shows that it was not held up on its way."}
        as_of: {type: string, format: date-time, description: "The time of the sizes, or of a restored's proof."}
        cause: {type: string}
        node: {type: integer, description: "The node that raised it."}
        raised: {type: string, format: date-time}
    Alarm:
      type: object
      required: [pool, id, severity, cause, detail, kw, start]
      properties:
        pool: {type: string}
        id: {type: integer, format: int64, description: "The same throughout an episode."}
        severity: {enum: [warning, critical]}
        cause: {enum: [no_coordinator, at_risk, short, refusing, dark]}
        detail: {type: string}
        kw: {type: number, description: "What is missing by the estimate, positive for upward regulation."}
        start: {type: string, format: date-time}
        end: {type: string, format: date-time, description: "Absent while it stands."}
    Incidents:
      type: object
      required: [incidents, unknown_pools]
      properties:
        incidents: {type: array, items: {$ref: "#/components/schemas/Incident"}}
        unknown_pools: {type: array, items: {type: string}, description: "No replica of these answered, so their alarms are missing."}
    Incident:
      type: object
      description: Its severity, cause and detail are those of its worst alarm.
      required: [id, severity, cause, origin, detail, kw, start, pools, alarms, acknowledged, acknowledgements]
      properties:
        id: {type: string, description: "The name of its first alarm."}
        severity: {enum: [warning, critical]}
        cause: {enum: [no_coordinator, at_risk, short, refusing, dark]}
        origin: {type: string, description: "Such as `maker acme`, `node 2` or `nodes in site east`, or empty."}
        detail: {type: string}
        kw: {type: number, description: "The sum of the most that each of its pools lacked, whichever way."}
        start: {type: string, format: date-time}
        end: {type: string, format: date-time, description: "Absent while it stands."}
        pools: {type: array, items: {type: string}}
        alarms: {type: integer, description: "How many it has."}
        acknowledged: {type: boolean, description: "False also if it has become critical since."}
        acknowledgements:
          type: array
          items:
            type: object
            required: [by, time, note]
            properties:
              by: {type: string}
              time: {type: string, format: date-time}
              note: {type: string}
    Finding:
      type: object
      required: [severity, problem, action, pools]
      properties:
        severity: {enum: [critical, warning, advice]}
        problem: {type: string}
        action: {type: string}
        pools: {type: array, items: {type: string}}
        up_kw: {type: number, description: "What those pools lack upward together, if that is known."}
        down_kw: {type: number}
    PoolFinding:
      type: object
      required: [cause, severity, kw, origin]
      properties:
        cause:
          enum: [dark, refusing, short, no_coordinator, at_risk, stopped, manual, operator_silent, lacks_power, lacks_speed, lacks_charge,
            spending_reserve, untested]
        severity: {enum: [critical, warning, advice]}
        kw: {type: number, description: "What is missing, signed like a target, or 0 if no amount is known."}
        origin: {type: string, description: "What many pools may have in common, such as `maker acme`, or empty."}
    Direction:
      type: object
      required: [usable_kw, firm_kw, reserve_kw, covered, energy_kwh, sellable_quarter_hour_kw,
        sellable_four_hours_kw]
      properties:
        sold_kw: {type: number, description: "The award in force."}
        usable_kw: {type: number}
        in_time_kw: {type: number, description: "How far the answering units get from rest within the deadline."}
        lasting_kw: {type: number, description: "The firm power that the energy sustains for 45 minutes."}
        firm_kw: {type: number, description: "What is left after losing the worst failure domain."}
        reserve_kw: {type: number}
        covered: {type: boolean, description: "firm_kw reaches the target, and lasting_kw and in_time_kw every award of the next 45 minutes."}
        lacks: {enum: [power, speed, charge, untested], description: "Why it is not covered: firm_kw, in_time_kw or lasting_kw is too low, or idle units may be asleep."}
        energy_kwh: {type: number}
        sellable_quarter_hour_kw: {type: number}
        sellable_four_hours_kw: {type: number}
        withheld_kw: {type: number, description: "The usable power that the lowest grid limits of the next 45 minutes keep back."}
        limited_areas: {type: array, items: {type: string}, description: "The five areas that keep most back."}
    Maker:
      type: object
      required: [name, answering, silent, set_aside]
      properties:
        name: {type: string}
        answering: {type: integer}
        silent: {type: integer}
        set_aside: {type: integer, description: Those of the answering units that are given no load.}
        awaited: {type: integer, description: "Those of the silent units that have not had 15 s to report, since they joined the pool or its nodes came back."}
    PoolView:
      type: object
      description: Power is positive for upward regulation, whatever the sign convention of the pool.
      required: [pool, replicas, coordinator, ready, phase, waiting_for, whole, enrolment_version, units, answering,
        unstored_units, token, epoch, revision, seq, sold_kw, target_kw, target_age_ms, band_kw, delivered_kw,
        baseline_kw, held_kw, rebalance_kw, up, down, makers, suspects]
      properties:
        pool: {type: string}
        replicas: {type: array, items: {type: integer}}
        coordinator: {type: integer, description: "A node, or -1."}
        ready: {type: boolean, description: "This replica has caught up, and hears a coordinator."}
        alarm: {$ref: "#/components/schemas/Alarm"}
        order: {$ref: "#/components/schemas/Order"}
        conditions:
          type: array
          description: Each that holds, worst first.
          items: {enum: [no_coordinator, short, unconfirmed, stopped, manual, operator_silent, uncovered, untested, spending_reserve, idle, normal]}
        findings: {type: array, description: "What needs a person, and then the advice.", items: {$ref: "#/components/schemas/PoolFinding"}}
        phase: {enum: [starting, asking, catching_up, current]}
        waiting_for: {type: array, items: {type: integer}, description: "Those it must hear from after a restart."}
        voters: {type: array, items: {type: integer}, description: "A dead replica is none until it is back."}
        whole: {type: boolean, description: "It holds every sealed segment."}
        enrolment_version: {type: integer, format: int64}
        units: {type: integer}
        answering: {type: integer}
        unstored_units: {type: integer, description: "Units with records that are not yet in the log."}
        token: {type: integer, format: int64}
        epoch: {type: integer, format: int64}
        revision: {type: integer}
        seq: {type: integer, format: int64}
        sold_kw: {type: number}
        target_kw: {type: number}
        target_stands: {type: boolean, description: "False once that target has run out, or a restart of all replicas has dropped it."}
        at_rest: {type: boolean, description: "It has wound down, or never had an epoch. Only the coordinator knows so of the shards."}
        mean_target_kw: {type: number, description: "Over about the last hour, or 0 while no target stands."}
        scheduled_kw: {type: number, description: "The energy schedule in force. It counts as baseline, and not as delivery."}
        target_age_ms: {type: integer, format: int64}
        band_kw: {type: number}
        delivered_kw: {type: number}
        baseline_kw: {type: number}
        baseline_ahead:
          description: "The baseline that is declared for `baseline_lead_s` from now. Absent while there is none."
          type: object
          required: [at, kw, error_kw]
          properties:
            at: {type: string, description: The second that it is for.}
            kw: {type: number}
            error_kw: {type: number, description: "What firm power sets aside, each way, for the forecast's error."}
        quality: {enum: [good, partial, unknown, silent], description: "Of those two sums, as in the series."}
        held_kw: {type: number}
        uncovered_kw:
          type: number
          description: The part of the worst failure domain's load that the other units could not take over in time. Above band_kw, the condition is spending_reserve.
        short_kw: {type: number, description: "What is missing while the pool is short."}
        rebalance_kw:
          type: number
          description: The change of baseline that would even out the pool's energy each way in an hour. Advice only.
        up: {$ref: "#/components/schemas/Direction"}
        down: {$ref: "#/components/schemas/Direction"}
        makers: {type: array, items: {$ref: "#/components/schemas/Maker"}}
        suspects:
          type: array
          description: Up to 20 answering units that someone should look at.
          items: {$ref: "#/components/schemas/Suspect"}
    Suspect:
      type: object
      required: [unit, trouble]
      properties:
        unit: {type: string}
        trouble:
          type: string
          enum: [records_pile_up, setpoint_kept, name_shared, clock_went_back, reports_wrong, meter_stuck, meter_wrong, not_following, commands_lost,
            reports_late, untested, meter_high, never_reverts, charge_stale, silent, never_heard, suspended]
    Troubles:
      type: object
      required: [counts, units]
      properties:
        counts: {type: object, additionalProperties: {type: integer}, description: "How many units of the pool have each trouble."}
        units: {type: array, items: {$ref: "#/components/schemas/Suspect"}}
        next_offset: {type: integer, description: "Left out at the end."}
    NodeStatus:
      type: object
      required: [node, process_id, ready, wall_us, uptime_s, cpu_s, peak_rss_mb, disk_free_bytes, links,
        pools, findings]
      properties:
        node: {type: integer}
        process_id: {type: string, description: "Differs after every start."}
        version: {type: string, description: "Its release. A node of 0.3.0 or older gives none."}
        ready: {type: boolean}
        wall_us: {type: integer, format: int64}
        uptime_s: {type: integer, format: int64}
        cpu_s: {type: number}
        busy_share: {type: number, description: "The share of its cores that it used in the last minute. Left out in its first three minutes."}
        peak_rss_mb: {type: integer, format: int64}
        disk_bytes: {type: integer, format: int64, description: "Left out while the data folder could not be measured."}
        disk_free_bytes: {type: integer, format: int64}
        links: {type: integer, description: "Connected MQTT clients."}
        shedding: {type: array, description: "The work that gives way, since the node is short of processor.", items: {type: string, enum: [reading, sealing, reports, revisions]}}
        pools: {type: array, items: {$ref: "#/components/schemas/PoolView"}}
        shards: {type: array, description: "Its replicas of shards, named POOL~N.", items: {$ref: "#/components/schemas/PoolView"}}
        findings: {type: array, items: {$ref: "#/components/schemas/Finding"}}
    Member:
      type: object
      required: [node, http, replicates, coordinates]
      properties:
        node: {type: integer}
        http: {type: string}
        replicates: {type: integer}
        coordinates: {type: integer}
        status: {$ref: "#/components/schemas/NodeStatus", description: "Left out if it did not answer."}
    Overview:
      type: object
      required: [node, wall_us, findings, nodes, pools]
      properties:
        node: {type: integer}
        wall_us: {type: integer, format: int64}
        findings: {type: array, description: "What needs a person.", items: {$ref: "#/components/schemas/Finding"}}
        advice: {type: array, items: {$ref: "#/components/schemas/Finding"}}
        nodes: {type: array, items: {$ref: "#/components/schemas/Member"}}
        pools: {type: array, items: {$ref: "#/components/schemas/PoolView"}}
    Vouched:
      type: object
      required: [node, pools, catalog]
      properties:
        node: {type: integer}
        pools: {type: array, items: {type: string}}
        catalog: {type: boolean}
        damaged: {type: boolean, description: "A damaged or emptied log did not take the word, and goes on waiting."}
    Changes:
      type: object
      required: [dry_run, version, counts, changes, warnings]
      properties:
        dry_run: {type: boolean}
        version: {type: integer, format: int64}
        counts: {type: object, additionalProperties: {type: integer}}
        changes: {type: array, items: {type: string}, description: "The first hundred."}
        warnings: {type: array, items: {type: string}}
        holds_from: {type: string, format: date-time, description: "Only of grid limits that come too late for their start. They are loaded, and hold from this time."}
    Limits:
      type: object
      properties:
        limits:
          type: array
          items:
            type: object
            properties:
              area: {type: string}
              from: {type: string, format: date-time}
              until: {type: string, format: date-time, description: Left out if it has no end.}
              max_up_kw: {type: number, description: Left out if it sets no limit that way.}
              max_down_kw: {type: number, description: Left out if it sets no limit that way.}
              reference: {type: string}
        parts:
          type: array
          items:
            type: object
            description: How much of an area's limits one pool may use, from 0 to 1.
            properties:
              area: {type: string}
              pool: {type: string}
              up: {type: number}
              down: {type: number}
    Scheduled:
      type: object
      required: [pool, from, until]
      properties:
        pool: {type: string}
        from: {type: string, format: date-time}
        until: {type: string, format: date-time}
        up_kw: {type: [number, "null"]}
        down_kw: {type: [number, "null"]}
        scheduled_kw: {type: [number, "null"], description: "Energy that was sold, or bought if negative."}
        to_trade_kw: {type: number, description: "Only in a proposal: `scheduled_kw` less what is scheduled already."}
    Pool:
      type: object
      required: [pool, sold_kw, period_ms, deadline_ms, band_pct, band_floor_pct, offtake_positive, keep_target_ms,
        ramp_down_ms, fence_ms, common_address, replicas, nodes, units, direct_units, moving_units]
      properties:
        pool: {type: string}
        sold_kw: {type: number}
        period_ms: {type: integer}
        deadline_ms: {type: integer}
        band_pct: {type: number}
        band_floor_pct: {type: number}
        offtake_positive: {type: boolean}
        limit_to_award: {type: boolean}
        unfenced_kw: {type: number}
        priority: {type: integer}
        baseline_lead_s: {type: integer}
        keep_target_ms: {type: integer}
        ramp_down_ms: {type: integer}
        schedule_ramp_ms: {type: integer}
        fence_ms: {type: integer}
        common_address: {type: integer}
        shards: {type: integer, description: "1 for a pool with one log."}
        replicas: {type: integer}
        nodes: {type: array, items: {type: integer}}
        units: {type: integer}
        direct_units: {type: integer}
        moving_units: {type: integer}
        pending: {type: array, items: {type: string}, description: "Those of offtake_positive, common_address and keep_target_ms whose value here the pool is not known to have taken."}
        since: {type: object, additionalProperties: {type: string}, description: "When the pool's log took the last change of each of those."}
    Unit:
      type: object
      required: [unit, pool, maker, link, discharge_kw, charge_kw, capacity_kwh, standing, slot, superseded]
      properties:
        unit: {type: string}
        pool: {type: string}
        maker: {type: string}
        link: {enum: [cloud, direct]}
        discharge_kw: {type: number}
        charge_kw: {type: number}
        capacity_kwh: {type: number}
        owner: {type: string, description: "Left out for a grid operator."}
        standing: {enum: [active, suspended, retired]}
        slot: {type: integer}
        moving_to: {type: string}
        superseded: {type: boolean, description: "It has since been enrolled in another slot."}
        meter_lag_ms: {type: integer}
        command_gap_ms: {type: integer}
        revert_ms: {type: [integer, string], description: "The inverter's own timer, or the word never. Its agent may state a longer one."}
        command_delay_ms: {type: integer}
        reading_every_ms: {type: integer, description: "The longest time between two fresh readings, or 0 if they are seconds apart."}
        writes_per_day: {type: integer, description: "How often its setpoint may be written, or 0 if there is no limit."}
        meter_error_pct: {type: number, description: "The most that its meter is off, or 0 if that is not known."}
        former_owner: {type: string, description: "Who is paid until owner_from."}
        owner_from: {type: string, description: "Only while a change of owner is still to come."}
        pending: {type: boolean, description: "The pool is not known to have taken the last change of owner, and until then pays by what it had."}
        owner_since: {type: string, description: "From when the record names the owner, if a sale of this slot has come into force."}
        labels: {type: object, additionalProperties: {type: string}, description: "Its connection_id, group, area and tags, if it has any."}
    Order:
      type: object
      required: [number, action, state]
      properties:
        number: {type: integer}
        action: {enum: [stop, manual, resume]}
        kw: {type: number, description: "Positive for discharge."}
        until: {type: string}
        state: {type: string, description: "How it leaves the pool, in words."}
        by: {type: string}
        given: {type: string}
        reason: {type: string}
    Units:
      type: object
      required: [units]
      properties:
        units: {type: array, items: {$ref: "#/components/schemas/Unit"}}
        next_slot: {type: integer, description: "The from_slot of the next page. Left out on the last."}
    NewNode:
      type: object
      required: [id, host, peer_port, http_port, mqtt_port]
      properties:
        id: {type: integer}
        host: {type: string}
        peer_port: {type: integer}
        http_port: {type: integer}
        mqtt_port: {type: integer}
        replaces: {type: integer, description: "A node to remove in the same step."}
    Node:
      type: object
      required: [id, host, peer_port, http_port, mqtt_port, state, catalog_member, heard, ready, pools, coordinates,
        only_replica_of, load, direct_sockets]
      properties:
        id: {type: integer}
        host: {type: string}
        peer_port: {type: integer}
        http_port: {type: integer}
        mqtt_port: {type: integer}
        site: {type: string}
        state: {type: string}
        catalog_member: {type: boolean}
        heard: {type: boolean}
        ready: {type: boolean}
        process: {type: string}
        pools: {type: array, items: {type: string}}
        coordinates: {type: array, items: {type: string}}
        may_coordinate: {type: array, items: {type: string}, description: "The pools of which the catalog cannot tell that."}
        only_replica_of: {type: array, items: {type: string}}
        load: {type: integer, format: int64}
        direct_sockets: {type: integer, format: int64}
    Nodes:
      type: object
      required: [nodes, moves]
      properties:
        nodes: {type: array, items: {$ref: "#/components/schemas/Node"}}
        moves: {type: array, items: {type: string}}
        need_one_site: {type: array, items: {type: string}, description: "What the loss of some one site would stop."}
    Revision:
      type: object
      required: [revision, token, node, proposed, target_kw, allocated_kw, held_kw, short_kw]
      properties:
        revision: {type: integer}
        token: {type: integer, format: int64}
        node: {type: integer}
        proposed: {type: string, format: date-time}
        time_in_doubt: {type: boolean, description: "Nothing confirmed the clock that dated it."}
        target_kw: {type: number}
        allocated_kw: {type: number}
        held_kw: {type: number}
        short_kw: {type: number}
        unknown_kw: {type: number, description: "The nameplates of units that may be under a command which the coordinator never saw."}
        if_heard_kw: {type: number, description: "What units were told beyond allocated_kw and held_kw, and is not counted on. Most of it is in force only if silent units hear."}
    LoggedNotice:
      type: object
      required: [kind, kw, cause, node, raised]
      properties:
        kind: {enum: [short, unconfirmed, operator_silent, overridden]}
        kw: {type: number}
        cause: {type: string}
        node: {type: integer}
        awaiting_meters: {type: boolean, description: "An unconfirmed that only waited for late readings."}
        raised: {type: string, format: date-time}
        time_in_doubt: {type: boolean, description: "Nothing confirmed the clock that dated it."}
    Command:
      type: object
      required: [unit, revision, setpoint_w, hold_ms, outcome]
      properties:
        unit: {type: string}
        revision: {type: integer}
        setpoint_w: {type: integer}
        hold_ms: {type: integer}
        outcome: {type: string}
        delivered_w: {type: integer}
        in_force_ms: {type: integer}
        doubt_j: {type: integer, format: int64, description: "The most by which the record's energy, with the fall before it, can be off. Left out if that is not known."}
    Epoch:
      type: object
      description: The record is positive for upward regulation, whatever the sign convention of the pool.
      required: [pool, epoch, seq, target_kw, due, outdated, revisions, notices, outcomes, commands]
      properties:
        pool: {type: string}
        epoch: {type: integer, format: int64}
        seq: {type: integer, format: int64}
        target_kw: {type: number}
        scheduled_kw: {type: number, description: "The energy schedule, on top of the target."}
        carried_on: {type: boolean, description: "No operator made this epoch. It has the seq of the one before."}
        order: {type: integer, description: "The order of the control room that made this epoch. Its seq is then only the operator's last."}
        due: {type: string, format: date-time}
        time_in_doubt: {type: boolean, description: "Nothing confirmed the clock that dated it."}
        outdated: {type: boolean, description: "A newer target was already waiting, so it was recorded and not followed."}
        revisions: {type: array, items: {$ref: "#/components/schemas/Revision"}}
        notices: {type: array, items: {$ref: "#/components/schemas/LoggedNotice"}}
        outcomes: {type: object, additionalProperties: {type: integer}}
        commands: {type: array, items: {$ref: "#/components/schemas/Command"}}
