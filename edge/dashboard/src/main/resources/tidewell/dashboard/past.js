// A pool's last quarter-hour, hour or day from its record: the series, the delivery rate, and the alarms.

import { plot } from "./chart.js";
import { parseCsv } from "./csv.js";
import { el, facts, hash, panel, table } from "./dom.js";
import { get } from "./feed.js";
import { age, count, power, sum, utc, utcSecond } from "./format.js";
import { fromReplica } from "./records.js";
import { causeWords, levelOf } from "./standing.js";

/** @import {Mark} from "./chart.js" */
/** @import {Detail, Incident, Overview, Point} from "./types.js" */
/** @typedef {Record<string, string>} Row */
/** @typedef {{at: number, low: number, high: number, delivered: number, live: boolean, inBand: boolean}} Second */

/** @type {Record<string, {words: string, millis: number, rereadMillis: number}>} */
export const PERIODS = {
  quarter: { words: "15 minutes", millis: 900_000, rereadMillis: 10_000 },
  hour: { words: "Hour", millis: 3_600_000, rereadMillis: 30_000 },
  day: { words: "Day", millis: 86_400_000, rereadMillis: 300_000 },
};
const POINTS = 900;
/** Live figures trail the batteries by up to this. */
const TRAIL_SECONDS = 2;
const PATIENCE_MILLIS = 30_000;

/**
 * @param {string} pool
 * @param {string} [current] a key of the periods, or none for the live view
 */
export function periodTabs(pool, current) {
  /** @type {(words: string, ...period: string[]) => Element} */
  const tab = (words, ...period) =>
    el("a", words, { href: hash("pool", pool, ...period), "data-key": `period ${words}`, ...(period[0] === current && { "aria-current": "page" }) });
  return el("nav.tabs", [tab("Live"), ...Object.entries(PERIODS).map(([key, { words }]) => tab(words, key))], { "aria-label": "Period" });
}

/**
 * @param {Overview} overview
 * @param {string} pool
 * @param {number} soldWatts
 * @param {Detail} detail
 * @param {string} period
 * @param {() => Incident[]} standing the alarm that stands now. It has no row in the period if it has stood all the while
 */
export function pastPanels(overview, pool, soldWatts, detail, period, standing) {
  const { millis } = PERIODS[period];
  const span = { from: overview.now_ms - millis, to: overview.now_ms, gap: 1.5 * (millis / POINTS) };
  const from = new URLSearchParams({ from: new Date(span.from).toISOString() });
  return fromReplica(overview, pool, `series.csv?${from}&to=${new Date(span.to).toISOString()}`, async (answer) => {
    const seconds = judged(parseCsv(await answer.text()), soldWatts, detail);
    const alarms = overview.reader.reads_alarms ? await alarmsOf(pool, from) : [];
    if (alarms.every(({ last }) => last.end)) alarms.push(...standing().map(asRows));
    /** @type {Mark[]} */
    const marks = alarms.map(({ last }) => ({ from: Date.parse(last.start), to: last.end ? Date.parse(last.end) : span.to, style: levelOf(last.severity) }));
    const times = [0, 1, 2, 3].map((third) => utc(span.from + (third * millis) / 3).slice(11, 16) + (third === 3 ? " UTC" : ""));
    return [
      panel(
        "Target and delivery",
        rate(seconds),
        plot(pointsOf(seconds, millis / POINTS), span, soldWatts, times, marks),
        el("p.legend", [el("span.band", "target and band"), el("span.delivery", "delivery"), overview.reader.reads_alarms ? el("span.marked", "alarm") : ""]),
        el("p.note", "The rate is the share of the seconds under a target in which delivery was in band. It is a range if some are not known. Live meters stand in until a second is settled, and the statement has the figure that counts."),
      ),
      ...(overview.reader.reads_alarms ? [alarmsPanel(alarms)] : []),
    ];
  });
}

/**
 * The rule is that of a statement's time in band, second by second.
 * @param {Row[]} rows of the series, one for each second
 * @param {number} soldWatts
 * @param {Detail} detail
 * @returns {Second[]}
 */
function judged(rows, soldWatts, { band_pct, band_floor_pct, deadline_ms }) {
  /** @type {(kw: string) => number} */
  const watts = (kw) => (kw === "" ? NaN : Number(kw) * 1000);
  const bands = rows.map((row) => {
    const target = watts(row.target_kw);
    const band = (Math.max(Math.abs(target), (soldWatts * band_floor_pct) / 100) * band_pct) / 100;
    return { low: target - band, high: target + band };
  });
  return rows.map((row, i) => {
    const live = row.settled_kw === "";
    const delivered = watts(live ? row.delivered_kw : row.settled_kw);
    const recent = bands.slice(Math.max(0, i - Math.ceil(deadline_ms / 1000) - (live ? TRAIL_SECONDS : 0)), i + 1);
    const inBand = recent.some(({ low }) => delivered >= low) && recent.some(({ high }) => delivered <= high);
    return { at: Date.parse(row.time), ...bands[i], delivered, live, inBand };
  });
}

/** @param {Second[]} seconds */
function rate(seconds) {
  const asked = seconds.filter((second) => !Number.isNaN(second.low));
  const known = asked.filter((second) => !Number.isNaN(second.delivered));
  const met = known.filter((second) => second.inBand).length;
  // Rounded down, so that a miss never reads as 100%.
  const [least, most] = [met, met + asked.length - known.length].map((seconds) => count(Math.floor((1000 * seconds) / asked.length) / 10, 1));
  return facts([
    ["Delivery rate", !asked.length ? "–" : least === most ? `${least}%` : `${least} to ${most}%`],
    ["Under a target", age(asked.length * 1000)],
    ["Out of band", age((known.length - met) * 1000)],
    ["Not known", age((asked.length - known.length) * 1000)],
    ["Not settled yet", age(known.filter((second) => second.live).length * 1000)],
  ]);
}

/**
 * Each has the means of its seconds.
 * @param {Second[]} seconds
 * @param {number} stepMillis
 * @returns {Point[]}
 */
function pointsOf(seconds, stepMillis) {
  return [...Map.groupBy(seconds, (second) => Math.floor(second.at / stepMillis))].map(([step, own]) => {
    /** @type {(figure: "low" | "high" | "delivered") => number} */
    const mean = (figure) => {
      const known = own.map((second) => second[figure]).filter(Number.isFinite);
      return sum(known, (value) => value) / known.length;
    };
    return { at: step * stepMillis, low: mean("low"), high: mean("high"), delivered: mean("delivered"), expected: NaN };
  });
}

/**
 * Each alarm's last row, and its acknowledgements, newest first.
 * @param {string} pool
 * @param {URLSearchParams} from
 */
async function alarmsOf(pool, from) {
  const rows = parseCsv(await (await get(`/v1/pools/${encodeURIComponent(pool)}/alarms.csv?${from}`, PATIENCE_MILLIS)).text());
  return [...Map.groupBy(rows, (row) => row.alarm).values()]
    .map((events) => ({ last: events[events.length - 1], seen: events.filter((row) => row.event === "acknowledged") }))
    .reverse();
}

/**
 * An incident's amount may be that of several pools, so it is left out.
 * @param {Incident} incident
 * @returns {{last: Row, seen: Row[]}}
 */
function asRows({ start, severity, cause, origin, detail, acknowledgements }) {
  return { last: { start, severity, cause, origin, detail }, seen: acknowledgements.map(({ by, note }) => ({ by, note })) };
}

/** @param {{last: Row, seen: Row[]}[]} alarms */
function alarmsPanel(alarms) {
  const rows = alarms.map(({ last, seen }) => [
    el("span.whole", utcSecond(last.start)),
    last.end ? age(Date.parse(last.end) - Date.parse(last.start)) : "standing",
    el("b.whole", causeWords(last.cause)),
    Number(last.kw) ? power(Math.abs(Number(last.kw)) * 1000) : "–",
    el("span.prose", last.origin ? `${last.detail} (${last.origin})` : last.detail),
    el("span.prose", seen.length ? seen.map(({ by, note }) => el("div", [el("bdi", by), ...(note ? [": ", el("bdi", note)] : [])])) : "–"),
  ]);
  return panel("Alarms in this period", table(["Start", ">Lasted", "Alarm", ">Missing", "Why", "Acknowledged by"], rows));
}
