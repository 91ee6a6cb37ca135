// A pool's silent and misbehaving units, a page at a time.

import { el, facts, link, panel, table } from "./dom.js";
import { get } from "./feed.js";
import { count } from "./format.js";

/** @import {Suspect} from "./types.js" */

const PAGE_UNITS = 100;
const LARGEST_PAGE_UNITS = 10_000;

/** @type {Record<string, string>} */
const TROUBLES = {
  records_pile_up: "Takes no receipts, so records pile up",
  setpoint_kept: "Silent, and may still follow its last setpoint",
  name_shared: "Two devices use this name",
  clock_went_back: "Its clock went back",
  meter_stuck: "Meter stuck",
  meter_wrong: "Meter has the wrong sign or scale",
  not_following: "Does not follow",
  untested: "Gives too little, untested",
  commands_lost: "Commands do not reach it",
  reports_wrong: "Reports cannot be true",
  reports_late: "Reports come too late",
  meter_high: "Meter reads high",
  never_reverts: "Has no timer, and no unfenced power is left for it",
  charge_stale: "Charge reading is stale",
  silent: "Silent",
  never_heard: "Never heard",
  suspended: "Suspended, so it gets no load",
};

/** @param {string} trouble */
function words(trouble) {
  return TROUBLES[trouble] ?? trouble;
}

/**
 * @param {Suspect[]} units
 * @param {string} ifEmpty
 */
export function troublesTable(units, ifEmpty) {
  return table(["Unit", "Trouble"], units.map(({ unit, trouble }) => [link(unit, "unit", unit), words(trouble)]), ifEmpty);
}

/**
 * @param {string} pool
 * @param {number} offset
 * @param {number} limit
 * @returns {Promise<{counts: Record<string, number>, units: Suspect[], next_offset?: number}>}
 */
async function read(pool, offset, limit) {
  return (await get(`/v1/pools/${encodeURIComponent(pool)}/troubles?offset=${offset}&limit=${limit}`)).json();
}

/**
 * @param {string} pool
 * @param {string} name of a unit
 * @returns {Promise<string>}
 */
export async function troubleOf(pool, name, offset = 0) {
  const page = await read(pool, offset, LARGEST_PAGE_UNITS).catch(() => undefined);
  if (!page) return "Not known";
  const found = page.units.find(({ unit }) => unit === name);
  if (found) return words(found.trouble);
  return page.next_offset === undefined ? "None" : troubleOf(pool, name, page.next_offset);
}

/**
 * @param {string} pool
 * @param {number} offset
 */
export async function troublesPage(pool, offset) {
  const { counts, units, next_offset } = await read(pool, offset, PAGE_UNITS);
  return [
    el("div.headline", [
      el("h1", `Units of ${pool} in trouble`),
      el("p", [
        link(`Pool ${pool}`, "pool", pool),
        offset > 0 ? link("Previous", "troubles", pool, Math.max(0, offset - PAGE_UNITS)) : "",
        next_offset === undefined ? "" : link("Next", "troubles", pool, next_offset),
      ]),
    ]),
    facts(Object.entries(counts).map(([trouble, number]) => [words(trouble), count(number)])),
    panel("Worst first", troublesTable(units, offset > 0 ? "There are no more." : "Every unit answers and follows.")),
  ];
}
