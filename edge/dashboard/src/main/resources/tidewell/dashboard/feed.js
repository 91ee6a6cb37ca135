// Polls the node for the overview, and keeps each pool's recent history.

/** @import {Overview, Point} from "./types.js" */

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
export async function get(path, patienceMillis = PATIENCE_MILLIS) {
  const response = await fetch(path, { redirect: "manual", signal: AbortSignal.timeout(patienceMillis) }).catch(() => {
    throw new Error("this node does not answer");
  });
  if (response.type === "opaqueredirect") throw new Elsewhere();
  if (!response.ok) throw new (response.status === 404 ? NotFound : Error)((await response.json()).error);
  return response;
}

export class Feed {
  /** @type {Overview | undefined} */
  overview;
  /** When the overview was asked for, on the page's clock. It is no older than that. */
  askedAt = -Infinity;
  /** Why the last poll failed, or empty. */
  problem = "";
  /** @type {Map<string, Point[]>} */
  #history = new Map();

  get ageMillis() {
    return performance.now() - this.askedAt;
  }

  /** @param {string} pool */
  history(pool) {
    return this.#history.get(pool) ?? [];
  }

  /**
   * Polls for ever, one request at a time, so a slow node is never piled upon.
   * @param {() => void} onNews
   */
  async run(onNews) {
    for (;;) {
      const pause = new Promise((resolve) => setTimeout(resolve, POLL_MILLIS));
      await this.#poll();
      onNews();
      await pause;
    }
  }

  async #poll() {
    const askedAt = performance.now();
    const missedSeconds = Math.ceil(Math.min(this.ageMillis + STALE_MILLIS, HISTORY_MILLIS) / 1000);
    try {
      /** @type {Overview} */
      const overview = await (await get(`/dashboard/overview?history_s=${missedSeconds}`)).json();
      this.#history = new Map(
        overview.pools.map(({ name, view }) => {
          const kept = this.history(name).filter((point) => point.at > askedAt - HISTORY_MILLIS);
          const last = kept.at(-1)?.at ?? -Infinity;
          const sent = (view?.history ?? []).map((sample) => ({ ...sample, at: askedAt - sample.age_ms }));
          return [name, [...kept, ...sent.filter((point) => point.at >= last + MIN_STEP_MILLIS)]];
        }),
      );
      this.overview = overview;
      this.askedAt = askedAt;
      this.problem = "";
    } catch (error) {
      this.problem = error instanceof Error ? error.message : String(error);
    }
  }
}
