// Routes between the views, and says how old the data is.

import { el, hash, link, show } from "./dom.js";
import { Feed, STALE_MILLIS } from "./feed.js";
import { age } from "./format.js";
import { overviewPage } from "./overview.js";
import { poolPage } from "./pool.js";
import { epochPage, unitPage } from "./records.js";
import { troublesPage } from "./troubles.js";

const page = /** @type {HTMLElement} */ (document.getElementById("page"));
const freshness = /** @type {HTMLElement} */ (document.getElementById("freshness"));
const search = /** @type {HTMLFormElement} */ (document.getElementById("search"));
const feed = new Feed();

const FOCUS_MARGIN_PX = 8;
const REREAD_MILLIS = 2_000;
/** A page that is left open on a slow query keeps the node busy for only a small part of the time. */
const REST_FOR_EACH_READ = 20;
/** A read is also slow when the node stalls, and the view must then recover soon. */
const LONGEST_REST_MILLIS = 8_000;

/**
 * The view of the record that is shown or on its way. The overview and a pool's page have none.
 * @type {{address: string, readAt: number | undefined, nextAt: number} | undefined}
 */
let record;

function render() {
  const overview = feed.overview;
  if (!overview) return;
  const [view, name, number, unit] = route();
  if (!name) {
    record = undefined;
    show(page, overviewPage(overview, feed));
  } else if (view === "unit") {
    showRecord(() => unitPage(overview, name));
  } else if (view === "epoch") {
    showRecord(() => epochPage(overview, name, Number(number), unit));
  } else if (view === "troubles") {
    showRecord(() => troublesPage(name, Number(number ?? 0)));
  } else {
    record = undefined;
    show(page, view === "pool" ? poolPage(overview, feed, name) : overviewPage(overview, feed));
  }
}

function route() {
  try {
    return location.hash.split("/").slice(1).map(decodeURIComponent);
  } catch {
    return [];
  }
}

/**
 * Reads a view of the record, and again now and then, since commands and deliveries go on arriving.
 * @param {() => Promise<Element[]>} load
 */
async function showRecord(load) {
  if (record?.address !== location.hash) {
    record = { address: location.hash, readAt: undefined, nextAt: 0 };
    show(page, [el("p.quiet", "Reading the record…")]);
  }
  const shown = record;
  const askedAt = performance.now();
  if (askedAt < shown.nextAt) return;
  shown.nextAt = Infinity;
  const content = await load().catch((error) => [el("h1", "Nothing to show"), el("p", error.message), link("All pools")]);
  shown.readAt = askedAt;
  const restMillis = Math.min(LONGEST_REST_MILLIS, REST_FOR_EACH_READ * (performance.now() - askedAt));
  shown.nextAt = Math.max(askedAt + REREAD_MILLIS, performance.now() + restMillis);
  if (record === shown) show(page, content);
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
    freshness.textContent = `${record ? read : "Live"} from node ${feed.overview.served_by}`;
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
  record = undefined;
  location.hash = destination(String(new FormData(search).get("query")).trim());
  render();
});
addEventListener("hashchange", () => {
  scrollTo(0, 0);
  render();
});
// The header stays on top, and wraps on a phone. A link that gets the focus must not be scrolled under it.
new ResizeObserver(([header]) => {
  document.documentElement.style.scrollPaddingTop = `${header.borderBoxSize[0].blockSize + FOCUS_MARGIN_PX}px`;
}).observe(/** @type {Element} */ (document.querySelector("header")));
setInterval(showFreshness, 500);
feed.run(() => {
  render();
  showFreshness();
});
