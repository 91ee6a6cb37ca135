// The shapes that the node sends. Power is in watts, and positive for upward regulation.

/** @typedef {{age_ms: number, target_watts: number, band_watts: number, delivered_watts: number, held_watts: number}} Sample */
/** @typedef {Sample & {at: number}} Point A sample on this page's own clock. */
/** @typedef {{unit: string, trouble: string}} Suspect */
/** @typedef {{name: string, answering: number, silent: number, set_aside: number}} Maker */
/** @typedef {{pool: string, epoch: number, kind: string, awaiting_meters: boolean, watts: number, cause: string, age_ms: number}} Notice */
/** @typedef {{severity: string, cause: string, detail: string, watts: number}} Alarm */
/** @typedef {{kind: string, by: string, reason: string, until_ms: number}} Order */
/** @typedef {{sold_watts: number, lack?: string, needed_watts: number}} Cover */
/** @typedef {{name: string, condition: string, view?: PoolView}} Pool */
/** @typedef {{served_by: number, pools: Pool[], nodes: ClusterNode[], notices: Notice[]}} Overview */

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
 * @property {Cover} up
 * @property {Cover} down
 * @property {number} sold_watts
 * @property {number} target_watts
 * @property {number} [scheduled_watts]
 * @property {Figures} figures
 * @property {string} quality
 * @property {Alarm} [alarm]
 * @property {Order} [order]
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
