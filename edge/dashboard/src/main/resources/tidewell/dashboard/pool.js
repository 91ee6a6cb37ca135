// One pool: its last five minutes, its reserve, and what it could safely sell.

import { powerChart, rangeOf } from "./chart.js";
import { el, facts, link, panel, table } from "./dom.js";
import { HISTORY_MILLIS } from "./feed.js";
import { age, count, power } from "./format.js";
import { badge, legend, liveView, makersPanel, metered, noticesPanel, order, reason } from "./panels.js";
import { troublesTable } from "./troubles.js";

/** @import {Feed} from "./feed.js" */
/** @import {Direction, Overview, Point, PoolView} from "./types.js" */

const MAX_NOTICES = 20;
const MAX_SUSPECTS = 5;

/**
 * @param {Overview} overview
 * @param {Feed} feed
 * @param {string} name
 */
export function poolPage(overview, feed, name) {
  const pool = overview.pools.find((each) => each.name === name);
  if (!pool) return [el("h1", `There is no pool ${name}`)];
  const title = el("div.headline", [el("h1", `Pool ${name}`), el("p", [badge(pool), reason(pool), order(pool)])]);
  const view = pool.view;
  if (!view) return [title, el("p", "None of its replicas answers this node. Run: tidewell status")];
  const outdated = !liveView(pool);
  const why = pool.condition === "no_data" ? `These figures are ${age(view.age_ms)} old.` : "No replica is ready, so these figures may be old.";
  const notices = overview.notices.filter((notice) => notice.pool === name);
  return [
    el("div.summary", [title, outdated ? el("p", why) : figures(name, view)]),
    el(`div.columns.${outdated ? "outdated" : ""}`, [
      el("div.stack", [history(feed.history(name), view.sold_watts), reserve(view)]),
      el("aside", [makersPanel([view]), suspects(name, view), replicas(view), noticesPanel(notices, MAX_NOTICES)]),
    ]),
  ];
}

/**
 * @param {string} name
 * @param {PoolView} view
 */
function figures(name, view) {
  return facts([
    ["Target", power(view.target_watts, view.sold_watts)],
    ["Energy schedule", power(view.scheduled_watts ?? 0, view.sold_watts)],
    ["Delivery", metered(power(view.figures.delivered_watts, view.sold_watts), [view])],
    ["Held by silent units", power(view.figures.held_watts, view.sold_watts)],
    ["Baseline", metered(power(view.figures.baseline_watts, view.sold_watts), [view])],
    [`Answering, of ${count(view.figures.units)}`, count(view.figures.answering)],
    ["Epoch", view.epoch ? link(String(view.epoch), "epoch", name, view.epoch) : "–"],
  ]);
}

/**
 * @param {Point[]} points
 * @param {number} soldWatts
 */
function history(points, soldWatts) {
  const range = rangeOf(points, soldWatts);
  return panel(
    "Target and delivery",
    el("div.plot", [
      el("div.scale", [range.high, range.low].map((watts) => el("span", power(watts, soldWatts)))),
      powerChart(points, HISTORY_MILLIS, range),
      el("div.times", ["5 min ago", "4", "3", "2", "1", "now"].map((label) => el("span", label))),
    ]),
    legend(),
  );
}

/** @param {PoolView} view */
function reserve(view) {
  const { figures: { up, down }, sold_watts } = view;
  /** @type {(label: string, watts: (side: Direction) => number, unit?: string) => string[]} */
  const row = (label, watts, unit = "") => [label, ...[up, down].map((side) => power(watts(side), sold_watts) + unit)];
  const cover = [view.up, view.down].map((side) => (side.lack ? el("span.badge.warning", "No") : "Yes"));
  return panel(
    "Reserve",
    table(["", ">Upward", ">Downward"], [
      ["Sold now", ...[view.up, view.down].map((side) => power(side.sold_watts, sold_watts))],
      row("Usable now", (side) => side.usable_watts),
      row("Reached from rest by the deadline", (side) => side.in_time_watts),
      row("Firm: after losing the largest maker", (side) => side.firm_watts),
      row("Reserve beyond the target", (side) => side.reserve_watts),
      row("Firm for 45 minutes", (side) => side.lasting_watts),
      ["Covers the target, and the next 45 minutes' awards", ...cover],
      row("Energy", (side) => side.energy_watt_hours, "h"),
      row("Safe to sell for 15 minutes", (side) => side.sellable_quarter_hour_watts),
      row("Safe to sell for 4 hours", (side) => side.sellable_four_hours_watts),
    ]),
  );
}

/**
 * @param {string} name
 * @param {PoolView} view
 */
function suspects(name, view) {
  const worst = view.figures.suspects.slice(0, MAX_SUSPECTS).map((each) => ({ ...each, trouble: each.trouble.toLowerCase() }));
  return panel(
    "Units in trouble",
    troublesTable(worst, "No answering unit misbehaves."),
    el("p", link("List them all, and the silent ones", "troubles", name)),
  );
}

/** @param {PoolView} view */
function replicas(view) {
  return panel(
    "Replicas",
    facts([
      ["Coordinator", view.coordinator < 0 ? "none" : `node ${view.coordinator}`],
      ["Nodes", view.replicas.join(", ")],
      ["Token", String(view.token)],
    ]),
  );
}
