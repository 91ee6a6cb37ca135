// How a pool stands, in words. The node has judged what needs a person and what is advice, and this only shows it.

import { el, link, withCode } from "./dom.js";
import { capitalized, power, several, sum, utcSecond } from "./format.js";

/** @import {Finding, Overview, Pool} from "./types.js" */
/** @typedef {"alarm" | "warning" | "calm"} Level */

/** @type {Record<string, string>} */
const CAUSES = {
  DARK: "Dark",
  REFUSING: "Targets refused",
  SHORT: "Short",
  NO_COORDINATOR: "No coordinator",
  AT_RISK: "At risk",
  STOPPED: "Stopped",
  MANUAL: "Manual",
  OPERATOR_SILENT: "Operator silent",
  LACKS_POWER: "Reserve low",
  LACKS_SPEED: "Too slow",
  LACKS_CHARGE: "Charge low",
  SPENDING_RESERVE: "Reserve in use",
  UNTESTED: "Untested",
};
/** @type {Level[]} */
const LEVELS = ["alarm", "warning", "calm"];

/** @param {string} cause in either case */
export function causeWords(cause) {
  return CAUSES[cause.toUpperCase()] ?? cause;
}

/**
 * @param {string} severity in either case
 * @returns {Level}
 */
export function levelOf(severity) {
  return severity.toUpperCase() === "CRITICAL" ? "alarm" : "warning";
}

/**
 * A replica that is not ready may be far behind, so its figures say nothing about now.
 * @param {Pool} pool
 */
export function liveView({ view, heard }) {
  return heard && view?.ready ? view : undefined;
}

/**
 * The worst that needs a person.
 * @param {Pool} pool
 */
function trouble({ view, heard }) {
  return heard ? view?.findings.find((finding) => finding.severity !== "ADVICE") : undefined;
}

/** @param {Pool} pool */
export function adviceOf(pool) {
  return liveView(pool)?.findings.filter((finding) => finding.severity === "ADVICE") ?? [];
}

/**
 * @param {Pool} pool
 * @returns {{words: string, level: Level, missingWatts: number, origin: string}}
 */
export function standing(pool) {
  const worst = trouble(pool);
  if (worst) return { words: causeWords(worst.cause), level: levelOf(worst.severity), missingWatts: Math.abs(worst.watts), origin: worst.origin };
  if (!pool.heard) return { words: "No data", level: "alarm", missingWatts: 0, origin: "" };
  return { words: pool.view?.idle ? "Idle" : "Normal", level: "calm", missingWatts: 0, origin: "" };
}

/**
 * Its standing, and the control room's order even if something worse hides it.
 * @param {Pool} pool
 */
export function statesOf(pool) {
  const given = pool.view?.order;
  return [...new Set([standing(pool).words, ...(given ? [orderWords(given.kind)] : [])])];
}

/** @param {string} kind */
function orderWords(kind) {
  return kind === "STOP" ? CAUSES.STOPPED : CAUSES.MANUAL;
}

/**
 * By level alone, so that cards keep their places while the amounts move.
 * @param {Pool[]} pools
 */
export function troubledFirst(pools) {
  const byLevel = Map.groupBy(pools, (pool) => standing(pool).level);
  return LEVELS.flatMap((level) => byLevel.get(level) ?? []);
}

/**
 * Negative if the first is the worse.
 * @param {Pool} one
 * @param {Pool} other
 */
export function compareGravity(one, other) {
  const [a, b] = [standing(one), standing(other)];
  return LEVELS.indexOf(a.level) - LEVELS.indexOf(b.level)
    || b.missingWatts - a.missingWatts
    || Number(adviceOf(other).length > 0) - Number(adviceOf(one).length > 0);
}

/** @param {Pool} pool */
export function badge(pool) {
  const { words, level } = standing(pool);
  return el(`span.badge.${level}`, words);
}

/**
 * @param {number} watts 0 if no amount is known to be missing
 * @param {string} cause
 */
export function amountAndCause(watts, cause) {
  return el("small", watts ? `${power(Math.abs(watts))}${watts < 0 ? " downward" : ""}: ${cause}` : cause);
}

/**
 * What stands behind a pool's badge. An order speaks for itself.
 * @param {Overview} overview
 * @param {Pool} pool
 */
export function reason(overview, pool) {
  const worst = trouble(pool);
  if (!worst || ["STOPPED", "MANUAL"].includes(worst.cause)) return "";
  if (!liveView(pool)) return el("small", "No replica is ready, so targets are refused");
  const words = worst.detail || capitalized(overview.causes[worst.cause].problem);
  return amountAndCause(worst.watts, worst.origin ? `${words}. Units of ${worst.origin} are silent` : words);
}

/**
 * The control room's order, which stays in view whatever else is wrong.
 * @param {Pool} pool
 */
export function order(pool) {
  const given = pool.view?.order;
  if (!given) return "";
  const until = given.kind === "STOP" ? "it is resumed" : utcSecond(given.until_ms);
  return el("small", [
    el("b", orderWords(given.kind)),
    ` since ${utcSecond(given.given_ms)}, until ${until}`,
    ...(given.by ? [", by ", el("bdi", given.by)] : []),
    ...(given.reason ? [": ", el("bdi", given.reason)] : []),
  ]);
}

/**
 * Each cause once, with what its pools lack together and what to do. It has no colour, since nobody has to act now.
 * @param {Overview} overview
 * @param {Pool[]} pools
 */
export function adviceList(overview, pools) {
  const byCause = Map.groupBy(pools.flatMap((pool) => adviceOf(pool).map((finding) => ({ ...finding, pool: pool.name }))), (each) => each.cause);
  const items = Object.keys(CAUSES).flatMap((cause) => {
    const found = byCause.get(cause);
    if (!found) return [];
    const { problem, action } = overview.causes[cause];
    const hit = new Set(found.map((each) => each.pool)).size;
    return el("li", [
      el("p", [el("b", causeWords(cause)), " ", pools.length > 1 ? link(several(hit, "pool"), "pools", "state", causeWords(cause)) : ""]),
      el("small", [`${capitalized(problem)}. ${missing(found)} `, ...withCode(action)]),
    ]);
  });
  return items.length ? el("ul.items", items) : el("p.quiet", pools.some(liveView) ? "None." : "Not known.");
}

/** @param {Finding[]} findings of one cause */
function missing(findings) {
  const amounts = [1, -1].flatMap((sign) => {
    const oneWay = findings.filter((finding) => sign * finding.watts > 0);
    const [lacking, needed] = [sum(oneWay, (each) => sign * each.watts), sum(oneWay, (each) => sign * each.needed_watts)];
    return lacking ? `${power(lacking)}${needed ? ` of ${power(needed)}` : ""} ${sign > 0 ? "upward" : "downward"}` : [];
  });
  return amounts.length ? `Missing: ${amounts.join(", and ")}.` : "Nothing is missing now, but there is under a tenth to spare.";
}
