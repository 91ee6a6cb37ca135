// Polls the node for the overview and the incidents, and keeps the recent history of the pools that are open.

/** @import {Incidents, Overview, Point} from "./types.js" */

export const HISTORY_MILLIS = 300_000;
export const STALE_MILLIS = 5_000;
const POLL_MILLIS = 1_000;
const PATIENCE_MILLIS = 8_000;
const MIN_STEP_MILLIS = 500;

/** The node does not hold what was asked for, and a browser may not follow it to another. */
export class Elsewhere extends Error {}

export class NotFound extends Error {}

/**
 * @param {string} path
 * @returns {Promise<Response>} a success; anything else throws with the node's own words
 */
export function get(path, patienceMillis = PATIENCE_MILLIS) {
  return ask(path, { signal: AbortSignal.timeout(patienceMillis) });
}

/**
 * A node takes JSON only from its own pages, so no other site can do this in a person's name.
 * @param {string} path
 * @param {object} body
 * @param {number} patienceMillis
 */
export function post(path, body, patienceMillis) {
  const headers = { "Content-Type": "application/json" };
  return ask(path, { method: "POST", headers, body: JSON.stringify(body), signal: AbortSignal.timeout(patienceMillis) });
}

/**
 * @param {string} path
 * @param {RequestInit} options
 */
async function ask(path, options) {
  const response = await fetch(path, { redirect: "manual", ...options }).catch(() => {
    throw new Error("this node does not answer");
  });
  if (response.type === "opaqueredirect") throw new Elsewhere();
  if (!response.ok) throw new (response.status === 404 ? NotFound : Error)((await response.json()).error);
  return response;
}

/** @param {unknown} error */
export function messageOf(error) {
  return error instanceof Error ? error.message : String(error);
}

export class Feed {
  /** @type {Overview | undefined} */
  overview;
  /** When the overview was asked for, on the page's clock. It is no older than that. */
  askedAt = -Infinity;
  /** Why the last poll failed, or empty. */
  problem = "";
  /** @type {Incidents | undefined} */
  incidents;
  /** The same for the incidents, which are then not known. */
  incidentsProblem = "";
  /** @type {string[]} */
  #open = [];
  /** @type {Map<string, Point[]>} */
  #history = new Map();
  #hurry = () => {};

  get ageMillis() {
    return performance.now() - this.askedAt;
  }

  /** @param {string} pool */
  history(pool) {
    return this.#history.get(pool) ?? [];
  }

  /**
   * Names the pools whose detail and history the view needs. Those that are new to it are asked for at once.
   * @param {string[]} pools
   */
  open(pools) {
    const grown = pools.some((pool) => !this.#open.includes(pool));
    this.#open = pools;
    if (grown) this.#hurry();
  }

  /**
   * Polls for ever, one request of each kind at a time, so a slow node is never piled upon.
   * @param {() => void} onNews
   */
  async run(onNews) {
    /** @type {Promise<void> | undefined} */
    let askingForIncidents;
    for (let hurried = false; ; ) {
      const mayHurry = !hurried;
      hurried = false;
      const pause = new Promise((resolve) => {
        setTimeout(resolve, POLL_MILLIS);
        // Not twice in a row: in a large outage, each answer can bring another pool to the top.
        this.#hurry = () => {
          if (!mayHurry) return;
          hurried = true;
          resolve(undefined);
        };
      });
      await this.#poll();
      if (this.overview?.reader.reads_alarms && !askingForIncidents) {
        askingForIncidents = this.#pollIncidents(onNews).finally(() => (askingForIncidents = undefined));
      }
      onNews();
      await pause;
    }
  }

  /** @param {() => void} onNews */
  async #pollIncidents(onNews) {
    const before = JSON.stringify(this.incidents);
    try {
      this.incidents = await (await get("/v1/incidents")).json();
      this.incidentsProblem = "";
    } catch (error) {
      this.incidents = undefined;
      this.incidentsProblem = messageOf(error);
    }
    if (JSON.stringify(this.incidents) !== before) onNews();
  }

  async #poll() {
    const askedAt = performance.now();
    const missedMillis = this.#open.every((pool) => this.#history.has(pool)) ? this.ageMillis + STALE_MILLIS : Infinity;
    const query = new URLSearchParams({
      history_s: String(Math.ceil(Math.min(missedMillis, HISTORY_MILLIS) / 1000)),
      ...(this.#open.length > 0 && { open: this.#open.join(" ") }),
    });
    try {
      /** @type {Overview} */
      const overview = await (await get(`/dashboard/overview?${query}`)).json();
      this.#history = new Map(
        overview.pools.flatMap(({ name, detail }) => {
          if (!detail) return [];
          const kept = this.history(name).filter((point) => point.at > askedAt - HISTORY_MILLIS);
          const last = kept.at(-1)?.at ?? -Infinity;
          const sent = detail.history.map((sample) => ({
            at: askedAt - sample.age_ms,
            low: sample.target_watts - sample.band_watts,
            high: sample.target_watts + sample.band_watts,
            delivered: sample.delivered_watts,
            expected: sample.delivered_watts + sample.held_watts,
          }));
          return [[name, [...kept, ...sent.filter((point) => point.at >= last + MIN_STEP_MILLIS)]]];
        }),
      );
      this.overview = overview;
      this.askedAt = askedAt;
      this.problem = "";
    } catch (error) {
      this.problem = messageOf(error);
    }
  }
}
