// Routes between the views, and says how old the data is.

import { alarmsPage, takeAcknowledgements } from "./alarms.js";
import { el, hash, link, show } from "./dom.js";
import { Feed, STALE_MILLIS } from "./feed.js";
import { age, count } from "./format.js";
import { overviewPage } from "./overview.js";
import { poolPage } from "./pool.js";
import { poolsPage } from "./pools.js";
import { epochPage, unitPage } from "./records.js";
import { troublesPage } from "./troubles.js";

/** @import {Overview} from "./types.js" */

const page = /** @type {HTMLElement} */ (document.getElementById("page"));
const menu = /** @type {HTMLElement} */ (document.getElementById("menu"));
const freshness = /** @type {HTMLElement} */ (document.getElementById("freshness"));
const search = /** @type {HTMLFormElement} */ (document.getElementById("search"));
const query = /** @type {HTMLInputElement} */ (search.querySelector("input"));
const feed = new Feed();

const FOCUS_MARGIN_PX = 8;
const REREAD_MILLIS = 2_000;
/** A page that is left open on a slow query keeps the node busy for only a small part of the time. */
const REST_FOR_EACH_READ = 20;
/** A read is also slow when the node stalls, and the view must then recover soon. */
const LONGEST_REST_MILLIS = 8_000;

/**
 * What the view has from the record, or is about to have.
 * @type {{address: string, content: Element[], readAt: number | undefined, nextAt: number} | undefined}
 */
let record;

function render() {
  const overview = feed.overview;
  if (!overview) return;
  if (record?.address !== location.hash) record = undefined;
  show(menu, menuLinks(overview));
  show(page, content(overview));
}

/**
 * @param {Overview} overview
 * @returns {Element[]}
 */
function content(overview) {
  const [view, name, part, rest] = route();
  if (view === "pool" && name) return poolPage(overview, feed, name, part, fromRecord);
  if (view === "pools") return poolsPage(overview, name, part, Number(rest ?? 0));
  if (view === "alarms") return alarmsPage(overview, feed);
  if (view === "unit" && name) return fromRecord(() => unitPage(overview, name));
  if (view === "epoch" && name) return fromRecord(() => epochPage(overview, name, Number(part), rest));
  if (view === "troubles" && name) return fromRecord(() => troublesPage(name, Number(part ?? 0)));
  return overviewPage(overview, feed);
}

/** @param {Overview} overview */
function menuLinks({ reader }) {
  const unseen = feed.incidents?.incidents.filter((incident) => !incident.acknowledged).length;
  /** @type {(label: string, view: string) => Element} */
  const item = (label, view) => el("a", label, { href: hash(view), ...((route()[0] ?? "") === view && { "aria-current": "page" }) });
  return [item("Overview", ""), item("Pools", "pools"), ...(reader.reads_alarms ? [item(unseen ? `Alarms (${count(unseen)} new)` : "Alarms", "alarms")] : [])];
}

function route() {
  try {
    return location.hash.split("/").slice(1).map(decodeURIComponent);
  } catch {
    return [];
  }
}

/**
 * What was last read from the record for this view. It is read again now and then, since the record goes on growing.
 * @param {() => Promise<Element[]>} load
 */
function fromRecord(load, rereadMillis = REREAD_MILLIS) {
  const shown = (record ??= { address: location.hash, content: [el("p.quiet", "Reading the record…")], readAt: undefined, nextAt: 0 });
  const askedAt = performance.now();
  if (askedAt >= shown.nextAt) {
    shown.nextAt = Infinity;
    /** @type {(content: Element[], waitMillis: number) => void} */
    const arrived = (content, waitMillis) => {
      const restMillis = Math.min(LONGEST_REST_MILLIS, REST_FOR_EACH_READ * (performance.now() - askedAt));
      Object.assign(shown, { content, readAt: askedAt, nextAt: Math.max(askedAt + waitMillis, performance.now() + restMillis) });
      if (record === shown) render();
    };
    load().then(
      (content) => arrived(content, rereadMillis),
      (error) => arrived([el("h1", "Nothing to show"), el("p", error.message), link("All pools")], REREAD_MILLIS),
    );
  }
  // Showing them moves their parts into the page.
  return shown.content.map((element) => /** @type {Element} */ (element.cloneNode(true)));
}

/** Runs on a timer of its own, because a request that hangs brings no news. */
function showFreshness() {
  const stale = feed.ageMillis > STALE_MILLIS;
  document.body.classList.toggle("stale", stale && (feed.overview !== undefined || feed.problem !== ""));
  page.classList.toggle("outdated", stale);
  const why = feed.problem || "this node does not answer";
  if (!feed.overview) {
    if (feed.problem) freshness.textContent = `No data: ${why}`;
  } else if (stale) {
    freshness.textContent = `Stale for ${age(feed.ageMillis)}: ${why}. Open another node.`;
  } else {
    const read = record?.readAt === undefined ? "Reading" : `Read ${age(performance.now() - record.readAt)} ago`;
    freshness.textContent = `${record ? read : "Live"} from node ${feed.overview.served_by}, as ${feed.overview.reader.name}`;
  }
}

/**
 * "p01" is a pool, "p01 12" an epoch of it, "p01 12 u7" a unit in that epoch, and anything else a unit.
 * @param {string} query
 */
function destination(query) {
  const [, pool, epoch, unit] = query.match(/^(\S+)(?:\s+(?:epoch\s+)?(\d+)(?:\s+(.+))?)?$/) ?? [];
  if (!feed.overview?.pools.some((each) => each.name === pool)) return hash("unit", query);
  return epoch ? hash("epoch", pool, epoch, ...(unit ? [unit] : [])) : hash("pool", pool);
}

search.addEventListener("submit", (event) => {
  event.preventDefault();
  if (!query.value.trim()) {
    query.setCustomValidity("Type the name of a unit or a pool.");
    query.reportValidity();
    return;
  }
  record = undefined;
  location.hash = destination(query.value.trim());
  render();
});
query.addEventListener("input", () => query.setCustomValidity(""));
page.addEventListener("input", ({ target }) => {
  if (!(target instanceof HTMLInputElement)) return;
  // Each letter would otherwise be a step back.
  history.replaceState(null, "", hash("pools", route()[1] ?? "state", target.value));
  render();
});
addEventListener("hashchange", () => {
  scrollTo(0, 0);
  render();
  // Once it has been typed in, a field no longer follows its attribute.
  page.querySelectorAll("input").forEach((input) => (input.value = input.defaultValue));
});
takeAcknowledgements(page, /** @type {HTMLDialogElement} */ (document.getElementById("acknowledge")), feed);
// The header stays on top, and wraps on a phone. A link that gets the focus must not be scrolled under it.
new ResizeObserver(([header]) => {
  document.documentElement.style.scrollPaddingTop = `${header.borderBoxSize[0].blockSize + FOCUS_MARGIN_PX}px`;
}).observe(/** @type {Element} */ (document.querySelector("header")));
setInterval(showFreshness, 500);
feed.run(() => {
  render();
  showFreshness();
});
