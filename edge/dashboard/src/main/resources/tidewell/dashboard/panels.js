// The pieces that the overview and a pool's page share.

import { shareBar } from "./chart.js";
import { el, link, panel, table } from "./dom.js";
import { age, count, power, several } from "./format.js";
import { amountAndCause } from "./standing.js";

/** @import {Maker, Notice, PoolView} from "./types.js" */

/** @type {Record<string, string>} */
const NOTICES = {
  short: "Short",
  unconfirmed: "Unconfirmed",
  operator_silent: "Operator silent",
  overridden: "Taken over",
  met: "Met",
  restored: "Restored",
  unproved: "Not proved",
};
const MAX_MAKERS = 30;

/**
 * A sum of meters, with a question mark if it may be off.
 * @param {number} watts
 * @param {PoolView[]} views those that it is the sum of
 */
export function metered(watts, views) {
  return power(watts) + (views.every(isGood) ? "" : "?");
}

/**
 * What that mark means, wherever a page has one.
 * @param {PoolView[]} views
 */
export function meteredNote(views) {
  const doubtful = views.filter((view) => !isGood(view)).length;
  const whose = views.length > 1 ? ` in ${several(doubtful, "pool")}` : "";
  return el("p.note", doubtful ? `? Some units' readings${whose} are missing or late, so this may be off.` : "");
}

/** @param {PoolView} view */
function isGood(view) {
  return view.quality === "good";
}

/**
 * A notice is history, and has no colour.
 * @param {{kind: string, awaiting_meters?: boolean}} notice
 */
export function noticeKind({ kind, awaiting_meters }) {
  return el("b", awaiting_meters ? "Not known yet, awaiting meters" : NOTICES[kind] ?? kind);
}

export function legend() {
  return el("p.legend", [
    el("span.band", "target and band"),
    el("span.delivery", "metered delivery"),
    el("span.expected", "with silent units' holds"),
  ]);
}

/**
 * A shortfall has a notice for each epoch. Of such a run only the newest is listed.
 * @param {Notice[]} notices newest first
 * @param {number} most
 */
export function noticesPanel(notices, most) {
  const runs = [...Map.groupBy(notices, (notice) => notice.pool).values()]
    .flatMap((own) => own.filter((notice, i) => notice.kind !== own[i - 1]?.kind))
    .sort((one, other) => one.age_ms - other.age_ms);
  const lines = runs.slice(0, most).map((notice) =>
    el("li", [
      noticeKind(notice),
      notice.epoch ? link(`${notice.pool} epoch ${notice.epoch}`, "epoch", notice.pool, notice.epoch) : link(notice.pool, "pool", notice.pool),
      el("span.quiet", `${age(notice.age_ms)} ago`),
      amountAndCause(notice.watts, notice.cause),
    ]));
  return panel("Recent notices to the operator", lines.length ? el("ul.notices", lines) : el("p.quiet", "None recently."));
}

/**
 * @param {Maker[]} makers
 * @param {boolean} known
 */
export function makersPanel(makers, known) {
  const rows = makers
    .toSorted((a, b) => b.answering + b.silent - a.answering - a.silent || a.name.localeCompare(b.name))
    .slice(0, MAX_MAKERS)
    .map((maker) => [
      el("bdi", maker.name),
      shareBar([["answering", Math.max(0, maker.answering - maker.set_aside)], ["aside", maker.set_aside], ["silent", maker.silent]]),
      ...[maker.answering, maker.set_aside, maker.silent].map((units) => count(units)),
    ]);
  const more = makers.length > MAX_MAKERS ? [el("p.quiet", `And ${makers.length - MAX_MAKERS} smaller makers.`)] : [];
  return panel("Units by maker", table(["Maker", "", ">Answering", ">Set aside", ">Silent"], rows, known ? "No units." : "Not known."), ...more);
}
