// Every pool in one table, which sorts and filters. Both are in the address, so a view can be shared.

import { el, hash, link } from "./dom.js";
import { count, power } from "./format.js";
import { metered, meteredNote } from "./panels.js";
import { adviceOf, badge, causeWords, compareGravity, liveView, standing, statesOf } from "./standing.js";

/** @import {Child} from "./dom.js" */
/** @import {Overview, Pool, PoolView} from "./types.js" */
/** @typedef {{key: string, heading: string, number?: boolean, cell: (pool: Pool) => Child, compare: (one: Pool, other: Pool) => number}} Column */

/** The rows that are shown are drawn anew each second. */
const PAGE_POOLS = 100;
const byName = new Intl.Collator("en", { numeric: true }).compare;

/**
 * The largest comes first, and what is unknown last.
 * @param {string} key
 * @param {string} heading
 * @param {(view: PoolView, pool: Pool) => number} value
 * @param {(value: number, view: PoolView) => string} words
 * @returns {Column}
 */
function figure(key, heading, value, words) {
  /** @type {(pool: Pool) => number} */
  const rank = (pool) => {
    const view = liveView(pool);
    return view ? value(view, pool) : -Number.MAX_SAFE_INTEGER;
  };
  /** @type {(pool: Pool) => string} */
  const cell = (pool) => {
    const view = liveView(pool);
    return view ? words(value(view, pool), view) : "–";
  };
  return { key, heading, number: true, cell, compare: (one, other) => rank(other) - rank(one) };
}

/** @param {Pool} pool */
function adviceWords(pool) {
  return [...new Set(adviceOf(pool).map((finding) => causeWords(finding.cause)))].join(", ");
}

/** @type {Column[]} */
const COLUMNS = [
  { key: "name", heading: "Pool", cell: (pool) => link(pool.name, "pool", pool.name), compare: (one, other) => byName(one.name, other.name) },
  { key: "state", heading: "State", cell: badge, compare: compareGravity },
  figure("missing", "Missing", (_, pool) => standing(pool).missingWatts, (watts) => (watts ? power(watts) : "")),
  figure("target", "Target", (view) => view.target_watts, power),
  figure("delivery", "Delivery", (view) => view.delivered_watts, (watts, view) => metered(watts, [view])),
  figure("sold", "Sold", (view) => Math.max(view.up.sold_watts, view.down.sold_watts), power),
  figure("firm", "Firm", (view) => Math.min(view.up.firm_watts, view.down.firm_watts), power),
  figure("units", "Units", (view) => view.units, (units) => count(units)),
  figure("silent", "Silent", (view) => view.units - view.answering, (units) => count(units)),
  figure("node", "Coordinator", (view) => view.coordinator, (node) => `node ${node}`),
  { key: "advice", heading: "Advice", cell: adviceWords, compare: (one, other) => byName(adviceWords(other), adviceWords(one)) },
];

/**
 * @param {Pool} pool
 * @param {string} filter in lower case
 */
function matches(pool, filter) {
  return filter === `node ${liveView(pool)?.coordinator}`
    || [pool.name, ...statesOf(pool), standing(pool).origin, adviceWords(pool)].some((text) => text.toLowerCase().includes(filter));
}

/**
 * @param {Overview} overview
 * @param {string} [sort] a column's key, after a minus to turn it round
 * @param {string} [filter]
 * @param {number} [offset]
 */
export function poolsPage(overview, sort = "state", filter = "", offset = 0) {
  const sign = sort.startsWith("-") ? -1 : 1;
  const sorted = COLUMNS.find((column) => column.key === sort.replace(/^-/, "")) ?? COLUMNS[1];
  const found = overview.pools
    .filter((pool) => matches(pool, filter.trim().toLowerCase()))
    .sort((one, other) => sign * sorted.compare(one, other) || byName(one.name, other.name));
  const first = offset > 0 && offset < found.length ? Math.floor(offset) : 0;
  const shown = found.slice(first, first + PAGE_POOLS);
  const head = COLUMNS.map((column) =>
    el(
      column.number ? "th.number" : "th",
      el("a", column.heading, { href: hash("pools", column === sorted && sign > 0 ? `-${column.key}` : column.key, filter), "data-key": `sort ${column.key}` }),
      column === sorted ? { "aria-sort": (sign > 0) === (column.key === "name") ? "ascending" : "descending" } : {},
    ));
  const rows = shown.map((pool) => el("tr", COLUMNS.map((column) => el(column.number ? "td.number" : "td", column.cell(pool)))));
  /** @type {(label: string, from: number) => Element} */
  const turn = (label, from) => el("a", label, { href: hash("pools", sort, filter, from), "data-key": label });
  const total = count(overview.pools.length);
  return [
    el("div.summary", [
      el("div.headline", [
        el("h1", found.length < overview.pools.length ? `${count(found.length)} of ${total} pools` : `All ${total} pools`),
        el("p", found.length > shown.length ? [
          el("span.quiet", `${count(first + 1)} to ${count(first + shown.length)}`),
          first > 0 ? turn("Previous", Math.max(0, first - PAGE_POOLS)) : "",
          first + shown.length < found.length ? turn("Next", first + PAGE_POOLS) : "",
        ] : []),
      ]),
      el("input.filter", [], {
        type: "search",
        value: filter,
        maxlength: 100,
        "aria-label": "Filter the pools",
        placeholder: "Filter: a name, a state, advice or node 2",
        "data-key": "filter",
      }),
    ]),
    el("section.panel", [
      el("div.scroll", el("table.pools", [el("thead", el("tr", head)), el("tbody", rows)])),
      found.length ? meteredNote(shown.flatMap((pool) => liveView(pool) ?? [])) : el("p.quiet", "No pool matches."),
    ]),
  ];
}
