// The cluster's recent alarms as incidents, and their acknowledgement.

import { el, link, panel } from "./dom.js";
import { messageOf, post } from "./feed.js";
import { age, count, power, several, utcSecond } from "./format.js";
import { causeWords, levelOf } from "./standing.js";

/** @import {Feed} from "./feed.js" */
/** @import {Incident, Overview} from "./types.js" */

const MAX_NAMED = 8;
const PATIENCE_MILLIS = 15_000;

/**
 * @param {Overview} overview
 * @param {Feed} feed
 */
export function alarmsPage(overview, feed) {
  if (!overview.reader.reads_alarms) return [el("h1", "Alarms"), el("p", `The history of alarms is for the staff, and you are ${overview.reader.name}.`)];
  return [
    el("div.headline", [el("h1", "Alarms"), el("p.quiet", "Alarms with one cause are one incident. Each pool's last 16 are here, and its own page has those of a day.")]),
    panel("Those that stand, and then the newest", ...incidentList(overview, feed, Infinity)),
  ];
}

/**
 * @param {Overview} overview
 * @param {Feed} feed
 * @param {number} most
 * @param {string} [pool] only those that hit this one
 */
export function incidentList(overview, feed, most, pool) {
  if (!feed.incidents) return [el("p.quiet", feed.incidentsProblem ? `Not known: ${feed.incidentsProblem}.` : "Reading…")];
  const incidents = feed.incidents.incidents.filter((incident) => !pool || incident.pools.includes(pool));
  const unknown = feed.incidents.unknown_pools.filter((each) => !pool || each === pool);
  return [
    el("ul.items", incidents.slice(0, most).map((incident) => item(overview, incident))),
    el("p.quiet", [
      unknown.length ? `The alarms of ${several(unknown.length, "pool")} are not known, since no replica answers. ` : "",
      incidents.length + unknown.length ? "" : "None.",
      incidents.length > most ? link(`${count(incidents.length - most)} more`, "alarms") : "",
    ]),
  ];
}

/** @param {Incident} incident */
function title({ cause, origin, kw }) {
  return `${causeWords(cause)}${origin ? `, from the loss of ${origin}` : ""}${kw ? `, up to ${power(kw * 1000)}` : ""}`;
}

/**
 * Only one that stands has a colour.
 * @param {Overview} overview
 * @param {Incident} incident
 */
function item(overview, incident) {
  const { id, start, end, pools } = incident;
  const lasted = age((end ? Date.parse(end) : overview.now_ms) - Date.parse(start));
  const named = pools.slice(0, MAX_NAMED).flatMap((pool) => [el("a", pool, { href: `#/pool/${encodeURIComponent(pool)}/hour`, "data-key": `${id} ${pool}` }), " "]);
  const unseen = incident.acknowledgements.length ? "Critical since it was acknowledged" : "Not acknowledged";
  return el("li.incident", [
    el("p", [el(`span.badge.${end ? "calm" : levelOf(incident.severity)}`, end ? "Ended" : "Standing"), " ", el("b", title(incident))]),
    el("p", [...named, pools.length > MAX_NAMED ? `and ${count(pools.length - MAX_NAMED)} more` : ""]),
    el("small", `${utcSecond(start)}, for ${lasted}: ${incident.detail}`),
    ...incident.acknowledgements.map(({ by, time, note }) =>
      el("small.seen", ["Acknowledged by ", el("bdi", by), ` at ${utcSecond(time)}`, ...(note ? [": ", el("bdi", note)] : [])])),
    el("p.act", [
      incident.acknowledged ? "" : el("span", unseen),
      overview.reader.acknowledges
        ? el("button", incident.acknowledged ? "Add a note" : "Acknowledge", { type: "button", "data-incident": id, "data-key": `ack ${id}` })
        : "",
      el("span.quiet", id),
    ]),
  ]);
}

/**
 * The note is typed in a dialog that names its incident, since the list moves meanwhile.
 * @param {HTMLElement} page
 * @param {HTMLDialogElement} dialog
 * @param {Feed} feed
 */
export function takeAcknowledgements(page, dialog, feed) {
  const form = /** @type {HTMLFormElement} */ (dialog.querySelector("form"));
  const [subject, problem] = [".subject", ".problem"].map((selector) => /** @type {Element} */ (form.querySelector(selector)));
  const [send, cancel] = form.querySelectorAll("button");
  let id = "";

  page.addEventListener("click", ({ target }) => {
    const wanted = target instanceof Element && target.getAttribute("data-incident");
    const incident = feed.incidents?.incidents.find((each) => each.id === wanted);
    if (!incident) return;
    id = incident.id;
    form.reset();
    subject.textContent = `${title(incident)}, in ${incident.pools.length > 1 ? several(incident.pools.length, "pool") : incident.pools[0]}, since ${utcSecond(incident.start)}`;
    problem.textContent = "";
    dialog.showModal();
  });
  cancel.addEventListener("click", () => dialog.close());
  form.addEventListener("submit", async (event) => {
    event.preventDefault();
    const sent = id;
    send.disabled = true;
    problem.textContent = "";
    const failure = await acknowledge(sent, String(new FormData(form).get("note")));
    send.disabled = false;
    if (sent !== id) return;
    problem.textContent = failure;
    if (!failure) dialog.close();
  });
}

/**
 * @param {string} id
 * @param {string} note
 * @returns {Promise<string>} what went wrong, or empty
 */
async function acknowledge(id, note) {
  try {
    /** @type {{failed_pools: string[]}} */
    const { failed_pools } = await (await post(`/v1/incidents/${encodeURIComponent(id)}/ack`, { note }, PATIENCE_MILLIS)).json();
    return failed_pools.length ? `It is stored, except in ${several(failed_pools.length, "pool")} with no coordinator. Sending it again is safe.` : "";
  } catch (error) {
    return `It was not confirmed: ${messageOf(error)}.`;
  }
}
