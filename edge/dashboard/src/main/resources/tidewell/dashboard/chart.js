// Target against delivery over time, and bars of shares, as SVG that stretches to its box.

import { el } from "./dom.js";
import { power, sum } from "./format.js";

/** @import {Point} from "./types.js" */
/** @typedef {{low: number, high: number}} Range In watts. */
/** @typedef {{from: number, to: number, gap: number}} Span In ms. Points more than a gap apart are not joined: nothing is known between. */
/** @typedef {{from: number, to: number, style: string}} Mark */

const SIZE = 1000;
const LIVE_GAP_MILLIS = 3_500;
/** An alarm of seconds must still show in a day. */
const NARROWEST_MARK = 3;

/**
 * It ends now, so a pool that is not heard drifts off to the left.
 * @param {number} millis
 * @returns {Span}
 */
export function liveSpan(millis) {
  const now = performance.now();
  return { from: now - millis, to: now, gap: LIVE_GAP_MILLIS };
}

/**
 * @param {Point[]} points
 * @param {Span} span
 * @param {Range} range
 * @param {Mark[]} [marks]
 */
export function powerChart(points, span, range, marks = []) {
  /** @type {(at: number) => number} */
  const x = (at) => Math.round(((at - span.from) / (span.to - span.from)) * SIZE);
  /** @type {(watts: number) => number} */
  const y = (watts) => Math.round(((range.high - watts) / (range.high - range.low)) * SIZE);
  /** @type {(run: Point[], figure: keyof Point) => string} */
  const trace = (run, figure) => run.map((point) => `${x(point.at)},${y(point[figure])}`).join(" ");
  /** @type {(style: string, figure: keyof Point, outline?: (run: Point[]) => string) => Element} */
  const path = (style, figure, outline = (run) => trace(run, figure)) => {
    const known = points.filter((point) => point.at >= span.from && !Number.isNaN(point[figure]));
    return el(`path.${style}`, [], { d: unbroken(known, span.gap).map((run) => `M${outline(run)}`).join("") });
  };

  return el(
    "svg.chart",
    [
      ...marks.map(({ from, to, style }) =>
        el(`rect.${style}`, [], { x: x(from), width: Math.max(NARROWEST_MARK, x(to) - x(from)), height: SIZE })),
      el("path.zero", [], { d: `M0,${y(0)}H${SIZE}` }),
      path("band", "high", (run) => `${trace(run, "high")} ${trace(run.toReversed(), "low")}Z`),
      path("expected", "expected"),
      path("delivery", "delivered"),
    ],
    { viewBox: `0 0 ${SIZE} ${SIZE}`, preserveAspectRatio: "none", role: "img", "aria-label": "Target and delivery" },
  );
}

/**
 * A chart with its two scales.
 * @param {Point[]} points
 * @param {Span} span
 * @param {number} soldWatts
 * @param {string[]} times evenly spread
 * @param {Mark[]} [marks]
 */
export function plot(points, span, soldWatts, times, marks) {
  const range = rangeOf(points, soldWatts);
  return el("div.plot", [
    el("div.scale", [range.high, range.low].map((watts) => el("span", power(watts)))),
    powerChart(points, span, range, marks),
    el("div.times", times.map((label) => el("span", label))),
  ]);
}

/**
 * A range that holds zero and every point. It grows in tenths of the sold power, so that it seldom moves.
 * @param {Point[]} points
 * @param {number} soldWatts
 * @returns {Range}
 */
export function rangeOf(points, soldWatts) {
  const step = Math.max(soldWatts, 1) / 10;
  const steps = points.flatMap((point) => [point.low, point.high, point.delivered]).filter(Number.isFinite).map((watts) => watts / step);
  return { low: Math.floor(Math.min(0, ...steps) - 0.5) * step, high: Math.ceil(Math.max(0, ...steps) + 0.5) * step };
}

/** @param {[string, number][]} parts each one's style and size */
export function shareBar(parts) {
  const total = sum(parts, ([, size]) => size) || 1;
  return el(
    "svg.bar",
    parts.map(([style, size], i) =>
      el(`rect.${style}`, [], { x: sum(parts.slice(0, i), ([, before]) => before), width: size, height: 1 })),
    { viewBox: `0 0 ${total} 1`, preserveAspectRatio: "none", "aria-hidden": "true" },
  );
}

/**
 * @param {Point[]} points
 * @param {number} gapMillis
 */
function unbroken(points, gapMillis) {
  /** @type {Point[][]} */
  const runs = [];
  points.forEach((point, i) => {
    if (i === 0 || point.at - points[i - 1].at > gapMillis) runs.push([]);
    runs[runs.length - 1].push(point);
  });
  return runs;
}
