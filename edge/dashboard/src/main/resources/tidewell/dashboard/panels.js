// The pieces that the overview and a pool's page share.

import { shareBar } from "./chart.js";
import { el, link, panel, table } from "./dom.js";
import { age, count, power, sum, utc } from "./format.js";

/** @import {Direction, Maker, Notice, Pool, PoolView} from "./types.js" */

/** @type {Record<string, {words: string, level: "alarm" | "warning" | "calm"}>} */
const CONDITIONS = {
  no_data: { words: "No data", level: "alarm" },
  no_coordinator: { words: "No coordinator", level: "alarm" },
  short: { words: "Short", level: "alarm" },
  unconfirmed: { words: "Unconfirmed", level: "warning" },
  stopped: { words: "Stopped", level: "warning" },
  manual: { words: "Manual", level: "warning" },
  operator_silent: { words: "Operator silent", level: "warning" },
  uncovered: { words: "Reserve low", level: "warning" },
  untested: { words: "Untested", level: "warning" },
  spending_reserve: { words: "Reserve in use", level: "warning" },
  idle: { words: "Idle", level: "calm" },
  normal: { words: "Normal", level: "calm" },
};
/** @type {Record<string, {words: string, figure: keyof Direction}>} */
const LACKS = {
  POWER: { words: "Without its largest maker it has", figure: "firm_watts" },
  SPEED: { words: "By the deadline it reaches", figure: "in_time_watts" },
  UNTESTED: { words: "Idle units may be asleep. The rest reach", figure: "in_time_watts" },
  CHARGE: { words: "For 45 minutes it can hold", figure: "lasting_watts" },
};
/** @type {Record<string, string>} */
const ALARMS = { DARK: "Dark", REFUSING: "Targets refused", SHORT: "Short", AT_RISK: "At risk", NO_COORDINATOR: "No coordinator" };
const MAX_MAKERS = 30;

/**
 * A pool's alarm, or else its worst condition.
 * @param {Pool} pool
 */
function standing(pool) {
  const alarm = liveView(pool)?.alarm;
  if (!alarm) return CONDITIONS[pool.condition];
  return { words: ALARMS[alarm.cause], level: alarm.severity === "CRITICAL" ? "alarm" : "warning" };
}

/** @param {Pool} pool */
export function level(pool) {
  return standing(pool).level;
}

/** @param {Pool} pool */
export function badge(pool) {
  return el(`span.badge.${level(pool)}`, standing(pool).words);
}

/**
 * The control room's order, which stays in view whatever else is wrong.
 * @param {Pool} pool
 */
export function order(pool) {
  const given = pool.view?.order;
  if (!given) return "";
  const what = given.kind === "STOP" ? "Stopped" : `Manual until ${utc(given.until_ms).replace(/\.\d+/, "")}`;
  return el("small", [el("b", what), ", overriding the operator", ...(given.by ? [", by ", el("bdi", given.by)] : []), ...(given.reason ? [": ", el("bdi", given.reason)] : [])]);
}

/**
 * A sum of meters, with a question mark if it may be off.
 * @param {string} figure
 * @param {PoolView[]} views those that it is the sum of
 */
export function metered(figure, views) {
  return views.every((view) => view.quality === "good") ? figure : el("span", `${figure}?`, { title: "Some units' readings are missing or late, so this may be off" });
}

/**
 * A notice is history, and has no colour: only a pool's condition says what needs a person now.
 * @param {{kind: string, awaiting_meters?: boolean}} notice
 */
export function noticeKind({ kind, awaiting_meters }) {
  return el("b", awaiting_meters ? "Not known yet, awaiting meters" : CONDITIONS[kind]?.words ?? kind);
}

/**
 * A replica that is not ready may be far behind, so its figures say nothing about now.
 * @param {Pool} pool
 */
export function liveView({ view, condition }) {
  return view?.ready && condition !== "no_data" ? view : undefined;
}

/**
 * @param {number} watts 0 if no amount is known to be missing
 * @param {string} cause
 */
function amountAndCause(watts, cause) {
  return el("small", watts ? `${power(Math.abs(watts))}${watts < 0 ? " downward" : ""}: ${cause}` : cause);
}

/**
 * What stands behind a pool's badge.
 * @param {Pool} pool
 */
export function reason(pool) {
  const view = liveView(pool);
  if (view?.alarm) return amountAndCause(view.alarm.watts, view.alarm.detail);
  if (view && pool.condition === "spending_reserve") {
    return amountAndCause(view.figures.uncovered_watts, "this much would be late after the worst single loss");
  }
  if (!view || !["uncovered", "untested"].includes(pool.condition)) return "";
  const way = view.up.lack && (view.up.lack === "UNTESTED") === (pool.condition === "untested") ? "up" : "down";
  const lack = LACKS[view[way].lack ?? ""];
  if (!lack) return "";
  const [has, needs] = [view.figures[way][lack.figure], view[way].needed_watts];
  const amount = `${power(has, needs)} ${way}ward`;
  return el("small", has < needs
    ? `${lack.words} only ${amount}, and it needs ${power(needs)}`
    : `${lack.words} ${amount}, against the ${power(needs)} that it needs. Its cover fell short within the last minute`);
}

export function legend() {
  return el("p.legend", [
    el("span.band", "target and band"),
    el("span.delivery", "metered delivery"),
    el("span.expected", "with silent units' holds"),
  ]);
}

/**
 * @param {Notice[]} notices newest first
 * @param {number} most
 */
export function noticesPanel(notices, most) {
  const lines = notices.slice(0, most).map((notice) =>
    el("li", [
      noticeKind(notice),
      link(`${notice.pool} epoch ${notice.epoch}`, "epoch", notice.pool, notice.epoch),
      el("span.quiet", `${age(notice.age_ms)} ago`),
      amountAndCause(notice.watts, notice.cause),
    ]));
  return panel("Recent notices", lines.length ? el("ul.notices", lines) : el("p.quiet", "None recently."));
}

/** @param {PoolView[]} views */
export function makersPanel(views) {
  const byName = Map.groupBy(views.flatMap((view) => view.figures.makers), (maker) => maker.name);
  /** @type {Maker[]} */
  const makers = [...byName].map(([name, parts]) => ({
    name,
    answering: sum(parts, (part) => part.answering),
    silent: sum(parts, (part) => part.silent),
    set_aside: sum(parts, (part) => part.set_aside),
  }));
  const rows = makers
    .sort((a, b) => b.answering + b.silent - a.answering - a.silent || a.name.localeCompare(b.name))
    .slice(0, MAX_MAKERS)
    .map((maker) => [
      el("bdi", maker.name),
      shareBar([["answering", Math.max(0, maker.answering - maker.set_aside)], ["aside", maker.set_aside], ["silent", maker.silent]]),
      ...[maker.answering, maker.set_aside, maker.silent].map(count),
    ]);
  const more = makers.length > MAX_MAKERS ? [el("p.quiet", `And ${makers.length - MAX_MAKERS} smaller makers.`)] : [];
  return panel("Units by maker", table(["Maker", "", ">Answering", ">Set aside", ">Silent"], rows, views.length ? "No units." : "Not known."), ...more);
}
