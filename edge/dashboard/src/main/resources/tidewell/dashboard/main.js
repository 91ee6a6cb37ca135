// Routes between the views, and says how old the data is.

import { el, hash, link, patch } from "./dom.js";
import { Feed, STALE_MILLIS } from "./feed.js";
import { age } from "./format.js";
import { overviewPage } from "./overview.js";
import { poolPage } from "./pool.js";
import { epochPage, unitPage } from "./records.js";

const page = /** @type {HTMLElement} */ (document.getElementById("page"));
const freshness = /** @type {HTMLElement} */ (document.getElementById("freshness"));
const search = /** @type {HTMLFormElement} */ (document.getElementById("search"));
const feed = new Feed();

/** The address of the record that is shown or on its way. Live views leave it empty. */
let recordShown = "";

function render() {
  const overview = feed.overview;
  if (!overview) return;
  const [view, name, epoch, unit] = route();
  if (view === "unit") {
    showRecord(() => unitPage(overview, name));
  } else if (view === "epoch") {
    showRecord(() => epochPage(overview, name, Number(epoch), unit));
  } else {
    recordShown = "";
    patch(page, view === "pool" ? poolPage(overview, feed, name) : overviewPage(overview, feed));
  }
}

function route() {
  try {
    return location.hash.split("/").slice(1).map(decodeURIComponent);
  } catch {
    return [];
  }
}

/** @param {() => Promise<Element[]>} load */
async function showRecord(load) {
  const address = location.hash;
  if (recordShown === address) return;
  recordShown = address;
  patch(page, [el("p.quiet", "Reading the record…")]);
  const content = await load().catch((error) => [el("h1", "Nothing to show"), el("p", error.message), link("All pools")]);
  if (recordShown === address) patch(page, content);
}

/** Runs on a timer of its own, because a request that hangs brings no news. */
function showFreshness() {
  const stale = feed.ageMillis > STALE_MILLIS;
  document.body.classList.toggle("stale", stale && (feed.overview !== undefined || feed.problem !== ""));
  page.classList.toggle("outdated", stale && recordShown === "");
  const why = feed.problem || "this node does not answer";
  if (feed.overview) {
    freshness.textContent = stale
      ? `Stale for ${age(feed.ageMillis)}: ${why}. Open another node.`
      : `Live from node ${feed.overview.served_by}`;
  } else if (feed.problem) {
    freshness.textContent = `No data: ${why}`;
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
  recordShown = "";
  location.hash = destination(String(new FormData(search).get("query")).trim());
  render();
});
addEventListener("hashchange", () => {
  scrollTo(0, 0);
  render();
});
setInterval(showFreshness, 500);
feed.run(() => {
  render();
  showFreshness();
});
