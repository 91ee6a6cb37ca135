// Target against delivery over time, and bars of shares, as SVG that stretches to its box.

import { el } from "./dom.js";
import { sum } from "./format.js";

/** @import {Point} from "./types.js" */

const SIZE = 1000;
/** Samples further apart than this are not joined: nothing is known about the time between. */
const GAP_MILLIS = 3_500;

/**
 * The right edge is now, so a pool that is not heard drifts off to the left.
 * @param {Point[]} history
 * @param {number} spanMillis
 * @param {{low: number, high: number}} range in watts
 */
export function powerChart(history, spanMillis, range) {
  const start = performance.now() - spanMillis;
  /** @type {(watts: number) => number} */
  const y = (watts) => Math.round(((range.high - watts) / (range.high - range.low)) * SIZE);
  /** @type {(run: Point[], watts: (point: Point) => number) => string} */
  const trace = (run, watts) =>
    run.map((point) => `${Math.round(((point.at - start) / spanMillis) * SIZE)},${y(watts(point))}`).join(" ");
  const runs = unbroken(history.filter((point) => point.at >= start));
  /** @type {(style: string, outline: (run: Point[]) => string) => Element} */
  const path = (style, outline) => el(`path.${style}`, [], { d: runs.map((run) => `M${outline(run)}`).join("") });

  return el(
    "svg.chart",
    [
      el("path.zero", [], { d: `M0,${y(0)}H${SIZE}` }),
      path("band", (run) =>
        `${trace(run, (point) => point.target_watts + point.band_watts)} ` +
        `${trace(run.toReversed(), (point) => point.target_watts - point.band_watts)}Z`),
      path("expected", (run) => trace(run, (point) => point.delivered_watts + point.held_watts)),
      path("delivery", (run) => trace(run, (point) => point.delivered_watts)),
    ],
    { viewBox: `0 0 ${SIZE} ${SIZE}`, preserveAspectRatio: "none", role: "img", "aria-label": "Target and delivery" },
  );
}

/**
 * A range that holds zero and every sample. It grows in tenths of the sold power, so that it seldom moves.
 * @param {Point[]} history
 * @param {number} soldWatts
 */
export function rangeOf(history, soldWatts) {
  const step = Math.max(soldWatts, 1) / 10;
  const steps = history.flatMap((point) => [point.target_watts / step, point.delivered_watts / step]);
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

/** @param {Point[]} points */
function unbroken(points) {
  /** @type {Point[][]} */
  const runs = [];
  points.forEach((point, i) => {
    if (i === 0 || point.at - points[i - 1].at > GAP_MILLIS) runs.push([]);
    runs[runs.length - 1].push(point);
  });
  return runs;
}
