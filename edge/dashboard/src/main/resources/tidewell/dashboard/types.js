// The shapes that the node sends. Power is in watts, and positive for upward regulation.

/** @typedef {{age_ms: number, target_watts: number, band_watts: number, delivered_watts: number, held_watts: number}} Sample */
/** @typedef {{at: number, low: number, high: number, delivered: number, expected: number}} Point Of a chart. Unknown power is NaN. */
/** @typedef {{unit: string, trouble: string}} Suspect */
/** @typedef {{name: string, answering: number, silent: number, set_aside: number}} Maker */
/** @typedef {{pool: string, epoch: number, kind: string, awaiting_meters: boolean, watts: number, cause: string, age_ms: number}} Notice */
/** @typedef {{cause: string, severity: string, watts: number, needed_watts: number, origin: string, detail: string}} Finding */
/** @typedef {{kind: string, by: string, reason: string, given_ms: number, until_ms: number}} Order */
/** @typedef {{sold_watts: number, firm_watts: number, reserve_watts: number}} Side */
/** @typedef {{name: string, heard: boolean, view?: PoolView, detail?: Detail}} Pool */
/** @typedef {{name: string, sees_owners: boolean, reads_alarms: boolean, acknowledges: boolean}} Reader */
/** @typedef {{incidents: Incident[], unknown_pools: string[]}} Incidents */

/**
 * @typedef {object} Overview
 * @property {number} served_by
 * @property {number} now_ms
 * @property {Reader} reader
 * @property {Record<string, {problem: string, action: string}>} causes
 * @property {Pool[]} pools
 * @property {Maker[]} makers
 * @property {string[]} makers_out
 * @property {ClusterNode[]} nodes
 * @property {Notice[]} notices
 */

/**
 * @typedef {object} Incident
 * @property {string} id
 * @property {string} severity
 * @property {string} cause
 * @property {string} origin
 * @property {string} detail
 * @property {number} kw
 * @property {string} start
 * @property {string} [end]
 * @property {string[]} pools
 * @property {boolean} acknowledged
 * @property {{by: string, time: string, note: string}[]} acknowledgements
 */

/**
 * @typedef {object} Direction
 * @property {number} usable_watts
 * @property {number} firm_watts
 * @property {number} reserve_watts
 * @property {number} lasting_watts
 * @property {number} in_time_watts
 * @property {number} energy_watt_hours
 * @property {number} sellable_quarter_hour_watts
 * @property {number} sellable_four_hours_watts
 */

/**
 * @typedef {object} Figures
 * @property {number} units
 * @property {number} answering
 * @property {number} delivered_watts
 * @property {number} baseline_watts
 * @property {number} held_watts
 * @property {number} uncovered_watts
 * @property {Direction} up
 * @property {Direction} down
 * @property {Maker[]} makers
 * @property {Suspect[]} suspects
 */

/**
 * @typedef {object} PoolView
 * @property {number} age_ms
 * @property {number[]} replicas
 * @property {number} coordinator
 * @property {number} token
 * @property {boolean} ready
 * @property {number} epoch
 * @property {boolean} idle
 * @property {Finding[]} findings
 * @property {Side} up
 * @property {Side} down
 * @property {number} sold_watts
 * @property {number} target_watts
 * @property {number} delivered_watts
 * @property {number} units
 * @property {number} answering
 * @property {string} quality
 * @property {Order} [order]
 */

/**
 * @typedef {object} Detail
 * @property {Figures} figures
 * @property {number} scheduled_watts
 * @property {string} doubt
 * @property {number} band_pct
 * @property {number} band_floor_pct
 * @property {number} deadline_ms
 * @property {Sample[]} history
 */

/**
 * @typedef {object} ClusterNode
 * @property {number} id
 * @property {string} address
 * @property {boolean} answering
 * @property {boolean} ready
 * @property {number} replicas
 * @property {number} replicas_behind
 * @property {string[]} coordinates
 */

export {};
