// One pool: its last five minutes or a period of its record, its reserve, and what it could safely sell.

import { incidentList } from "./alarms.js";
import { liveSpan, plot } from "./chart.js";
import { el, facts, hash, link, panel, table } from "./dom.js";
import { HISTORY_MILLIS } from "./feed.js";
import { age, count, power } from "./format.js";
import { legend, makersPanel, metered, meteredNote, noticesPanel } from "./panels.js";
import { PERIODS, pastPanels, periodTabs } from "./past.js";
import { adviceList, badge, liveView, order, reason } from "./standing.js";
import { troublesTable } from "./troubles.js";

/** @import {Feed} from "./feed.js" */
/** @import {Detail, Direction, Overview, PoolView} from "./types.js" */

const MAX_INCIDENTS = 3;
const MAX_NOTICES = 10;
const MAX_SUSPECTS = 5;

/**
 * @param {Overview} overview
 * @param {Feed} feed
 * @param {string} name
 * @param {string | undefined} period
 * @param {(load: () => Promise<Element[]>, rereadMillis: number) => Element[]} fromRecord
 */
export function poolPage(overview, feed, name, period, fromRecord) {
  const pool = overview.pools.find((each) => each.name === name);
  if (!pool) return [el("h1", `There is no pool ${name}`)];
  feed.open([name]);
  const { view, detail } = pool;
  const doubt = detail?.doubt && liveView(pool) ? el("small", `A passing doubt, which needs nobody: ${detail.doubt}`) : "";
  const title = el("div.headline", [el("h1", `Pool ${name}`), el("p", [badge(pool), reason(overview, pool), doubt]), order(pool)]);
  if (!view) return [title, el("p", "None of its replicas answers this node. Run: tidewell status")];
  if (!detail) return [title, el("p.quiet", "Reading…")];
  const outdated = !liveView(pool);
  const why = pool.heard ? "No replica is ready, so these figures may be old." : `These figures are ${age(view.age_ms)} old.`;
  const past = period && Object.hasOwn(PERIODS, period) ? period : undefined;
  const standing = () => (feed.incidents?.incidents ?? [])
    .filter(({ end, pools }) => !end && pools.includes(name) && view.findings.some((finding) => finding.detail));
  return [
    el("div.summary", [title, outdated ? el("p", why) : figures(name, view, detail)]),
    el(`div.columns.${outdated ? "outdated" : ""}`, [
      el("div.stack", [
        periodTabs(name, past),
        el("div.stack", past
          ? fromRecord(() => pastPanels(overview, name, view.sold_watts, detail, past, standing), PERIODS[past].rereadMillis)
          : [panel("Target and delivery", plot(feed.history(name), liveSpan(HISTORY_MILLIS), view.sold_watts, ["5 min ago", "4", "3", "2", "1", "now"]), legend())]),
        panel("Advice", adviceList(overview, [pool])),
        reserve(view, detail),
      ]),
      el("aside", [
        overview.reader.reads_alarms ? panel("Alarms", ...incidentList(overview, feed, MAX_INCIDENTS, name)) : "",
        makersPanel(detail.figures.makers, true),
        suspects(name, detail),
        replicas(view),
        noticesPanel(overview.notices.filter((notice) => notice.pool === name), MAX_NOTICES),
      ]),
    ]),
  ];
}

/**
 * @param {string} name
 * @param {PoolView} view
 * @param {Detail} detail
 */
function figures(name, view, detail) {
  return el("div", [
    facts([
      ["Target", power(view.target_watts)],
      ["Energy schedule", power(detail.scheduled_watts)],
      ["Delivery", metered(view.delivered_watts, [view])],
      ["Held by silent units", power(detail.figures.held_watts)],
      ["Baseline", metered(detail.figures.baseline_watts, [view])],
      [`Answering, of ${count(view.units)}`, count(view.answering)],
      ["Epoch", view.epoch ? el("a", String(view.epoch), { href: hash("epoch", name, view.epoch), "data-key": "epoch" }) : "–"],
    ]),
    meteredNote([view]),
  ]);
}

/**
 * @param {PoolView} view
 * @param {Detail} detail
 */
function reserve(view, { figures: { up, down } }) {
  /** @type {(label: string, watts: (side: Direction) => number, unit?: string) => string[]} */
  const row = (label, watts, unit = "") => [label, ...[up, down].map((side) => power(watts(side)) + unit)];
  const cover = [1, -1].map((sign) => (!view.ready ? "–" : view.findings.some((finding) => sign * finding.needed_watts > 0) ? "No" : "Yes"));
  return panel(
    "Reserve",
    table(["", ">Upward", ">Downward"], [
      ["Sold now", ...[view.up, view.down].map((side) => power(side.sold_watts))],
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
 * @param {Detail} detail
 */
function suspects(name, detail) {
  const worst = detail.figures.suspects.slice(0, MAX_SUSPECTS).map((each) => ({ ...each, trouble: each.trouble.toLowerCase() }));
  return panel(
    "Units in trouble",
    troublesTable(worst, "No answering unit misbehaves."),
    el("p", link("List them all, with the silent and suspended ones", "troubles", name)),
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
