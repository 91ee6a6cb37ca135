// From a unit or an epoch down to the settlement record.

import { parseCsv } from "./csv.js";
import { el, facts, link, panel, table } from "./dom.js";
import { Elsewhere, get, NotFound } from "./feed.js";
import { count, power, utc } from "./format.js";
import { noticeKind } from "./panels.js";
import { troubleOf } from "./troubles.js";

/** @import {Overview} from "./types.js" */

/** @typedef {{revision: number, token: number, node: number, proposed: string, allocated_kw: number, held_kw: number, short_kw: number}} Revision */
/** @typedef {{unit: string, revision: number, setpoint_w: number, hold_ms: number, outcome: string, delivered_w?: number, in_force_ms?: number}} Command */
/** @typedef {{kind: string, kw: number, cause: string, awaiting_meters?: boolean, raised: string}} RecordedNotice */
/** @typedef {{seq: number, order?: number, target_kw: number, scheduled_kw?: number, due: string, revisions: Revision[], notices: RecordedNotice[], commands: Command[], outcomes: Record<string, number>}} Epoch */
/** @typedef {{pool: string, maker: string, link: string, discharge_kw: number, charge_kw: number, capacity_kwh: number, owner: string, former_owner?: string, owner_from?: string, standing: string, moving_to?: string, superseded: boolean}} Unit */

const MAX_COMMANDS = 100;
const RECENT_MILLIS = 300_000;
const PATIENCE_MILLIS = 30_000;
const NO_SUCH_NAME = "No pool or unit has this name. Names must match exactly. For an epoch, type the pool and its number: p01 1234.";
const COMMAND_HEADINGS = [">Revision", ">Setpoint, kW", ">Delivered, kW", ">In force, ms", ">Hold, ms", "Outcome"];

/**
 * @param {Overview} overview
 * @param {string} pool
 * @param {number} epoch
 * @param {string} [unit] shows only this unit's commands
 */
export async function epochPage(overview, pool, epoch, unit) {
  if (!overview.pools.some((each) => each.name === pool)) return [el("h1", `There is no pool ${pool}`), link("All pools")];
  if (!Number.isSafeInteger(epoch) || epoch < 1) return noSuchEpoch(pool, "Epochs are numbered from 1.");
  const query = new URLSearchParams({ limit: String(MAX_COMMANDS), ...(unit && { unit }) });
  const steps = [epoch - 1, epoch + 1].filter((other) => other > 0);
  const title = el("div.headline", [
    el("h1", `Epoch ${epoch} of ${pool}`),
    el("p", [link(`Pool ${pool}`, "pool", pool), ...steps.map((other) => link(`Epoch ${other}`, "epoch", pool, other))]),
  ]);
  /** @param {Response} answer */
  const show = async (answer) => {
    /** @type {Epoch} */
    const record = await answer.json();
    const why = unit && record.commands.length === 0 ? await whyNoCommand(pool, unit) : "";
    return [...(why ? [el("p", el("b", why))] : []), ...epochRecord(record, why ? "None." : "This epoch changed no setpoint.")];
  };
  try {
    return [title, ...(await fromReplica(overview, pool, `epochs/${epoch}?${query}`, show))];
  } catch (error) {
    if (!(error instanceof NotFound)) throw error;
    const latest = overview.pools.find((each) => each.name === pool)?.view?.epoch;
    return noSuchEpoch(pool, `Its record has no epoch ${epoch}.` + (latest ? ` The latest is ${latest}.` : ""));
  }
}

/**
 * @param {string} pool
 * @param {string} why
 */
function noSuchEpoch(pool, why) {
  return [el("h1", `${pool} has no such epoch`), el("p", why), link(`Pool ${pool}`, "pool", pool)];
}

/**
 * @param {Epoch} record
 * @param {string} ifNoCommands
 */
function epochRecord(record, ifNoCommands) {
  const revisions = record.revisions.map((revision) => [
    ...[revision.revision, revision.token, revision.node].map(String),
    ...[revision.allocated_kw, revision.held_kw, revision.short_kw].map((kw) => power(kw * 1000)),
    utc(revision.proposed),
  ]);
  const notices = record.notices.map((notice) => [noticeKind(notice), power(notice.kw * 1000), el("span.prose", notice.cause), utc(notice.raised)]);
  const commands = record.commands.map((command) => [link(command.unit, "unit", command.unit), ...commandCells(command)]);
  return [
    facts([
      ["Target", power(record.target_kw * 1000)],
      ["Energy schedule", power((record.scheduled_kw ?? 0) * 1000)],
      ["Due", utc(record.due)],
      record.order ? ["Set by", `Order ${record.order} of the control room`] : ["Operator's seq", String(record.seq)],
    ]),
    panel("Revisions", table([">Revision", ">Token", ">Node", ">Allocated", ">Held", ">Short", "Proposed"], revisions)),
    panel("Notices", table(["Kind", ">Power", "Cause", "Raised"], notices)),
    panel(
      "Commands",
      facts(Object.entries(record.outcomes).map(([outcome, number]) => [outcome, count(number)])),
      table(["Unit", ...COMMAND_HEADINGS], commands, ifNoCommands),
      el("p.quiet", `At most ${MAX_COMMANDS} are shown. To see one unit's, search for the pool, the epoch and the unit.`),
    ),
  ];
}

/**
 * @param {Overview} overview
 * @param {string} name
 */
export async function unitPage(overview, name) {
  const title = el("div.headline", el("h1", `Unit ${name}`));
  const { slots, nodeMillis } = await lookUp(name);
  const unit = slots.find((slot) => !slot.superseded);
  if (!unit) return [el("h1", `Nothing is called ${name}`), el("p", NO_SUCH_NAME), link("All pools")];
  const from = new Date(nodeMillis - RECENT_MILLIS).toISOString();
  const path = `settlement.csv?${new URLSearchParams({ unit: name, from })}`;
  const pools = [...new Set([unit, ...slots].map((slot) => slot.pool))];
  const records = pools.map((pool) => fromReplica(overview, pool, path, async (csv) => [unitRecord(pool, name, await csv.text())]));
  return [
    title,
    facts([
      ["Pool", link(unit.pool, "pool", unit.pool)],
      ["Earlier in", pools.slice(1).join(", ") || "–"],
      ["Maker", unit.maker],
      ["Owner", overview.reader.sees_owners ? ownerOf(name, unit) : "Not shown to you"],
      ["Link", unit.link],
      ["Standing", unit.moving_to ? `being moved to ${unit.moving_to}` : unit.standing],
      ["Trouble", await troubleOf(unit.pool, name)],
      ["Rated power, discharging", power(unit.discharge_kw * 1000)],
      ["Rated power, charging", power(unit.charge_kw * 1000)],
      ["Capacity", `${power(unit.capacity_kwh * 1000)}h`],
    ]),
    ...(await Promise.all(records)).flat(),
  ];
}

/**
 * @param {string} name
 * @param {Unit} unit
 */
function ownerOf(name, { owner, former_owner, owner_from }) {
  return owner_from ? `${former_owner || name}, and ${owner || name} from ${utc(owner_from)}` : owner || name;
}

/**
 * Every slot that a unit has had, and the node's time: its clock stamped the record, and this browser's may be far off.
 * @param {string} name
 * @returns {Promise<{slots: Unit[], nodeMillis: number}>}
 */
async function lookUp(name) {
  try {
    const answer = await get(`/v1/units/${encodeURIComponent(name)}`);
    return { slots: (await answer.json()).units, nodeMillis: Date.parse(answer.headers.get("Date") ?? "") };
  } catch (error) {
    if (error instanceof NotFound) return { slots: [], nodeMillis: NaN };
    throw error;
  }
}

/**
 * @param {string} pool
 * @param {string} unit
 */
async function whyNoCommand(pool, unit) {
  const pools = await lookUp(unit).then(({ slots }) => slots.map((slot) => slot.pool), () => undefined);
  if (!pools) return `This epoch has no command for ${unit}. Whether ${pool} has such a unit could not be looked up.`;
  if (pools.length === 0) return `There is no unit ${unit}. Check the spelling and the letter case.`;
  if (!pools.includes(pool)) return `${unit} has never been in ${pool}. Look in ${pools.join(" or ")}.`;
  const others = pools.filter((other) => other !== pool);
  return `This epoch did not command ${unit}.` + (others.length ? ` It has also been in ${others.join(" and ")}.` : "");
}

/**
 * @param {string} pool
 * @param {string} unit
 * @param {string} csv
 */
function unitRecord(pool, unit, csv) {
  const rows = parseCsv(csv)
    .sort((a, b) => Number(b.proposed_us) - Number(a.proposed_us))
    .map((row) => [utc(Number(row.proposed_us) / 1000), link(row.epoch, "epoch", pool, row.epoch, unit), ...commandCells(row)]);
  const whole = `/v1/pools/${encodeURIComponent(pool)}/settlement.csv?${new URLSearchParams({ unit })}`;
  return panel(
    `Commands and deliveries in ${pool}, last 5 minutes`,
    el("p", el("a", "Download its whole record", { href: whole, download: "settlement.csv" })),
    table(["Proposed", ">Epoch", ...COMMAND_HEADINGS], rows, `${pool} has not commanded it in that time.`),
  );
}

/** @param {Command | Record<string, string>} command */
function commandCells({ revision, setpoint_w, delivered_w, in_force_ms, hold_ms, outcome }) {
  /** @type {(value: string | number | undefined, digits?: number) => string} */
  const cell = (value, digits = 0) => ((value ?? "") === "" ? "–" : count(Number(value) / 10 ** digits, digits));
  return [cell(revision), cell(setpoint_w, 3), cell(delivered_w, 3), cell(in_force_ms), cell(hold_ms), outcome];
}

/**
 * Reads from the pool's record, or points to the dashboards of the nodes that hold it.
 * @param {Overview} overview
 * @param {string} pool
 * @param {string} path
 * @param {(answer: Response) => Promise<Element[]>} show
 */
export async function fromReplica(overview, pool, path, show) {
  try {
    return await show(await get(`/v1/pools/${encodeURIComponent(pool)}/${path}`, PATIENCE_MILLIS));
  } catch (error) {
    if (!(error instanceof Elsewhere)) throw error;
    const replicas = overview.pools.find((each) => each.name === pool)?.view?.replicas ?? [];
    const links = overview.nodes
      .filter((node) => node.answering && replicas.includes(node.id))
      .map((node) => el("li", el("a", `Open it on node ${node.id}`, { href: new URL(location.hash, node.address).href })));
    return [panel("This node does not hold the record", el("ul", links))];
  }
}
