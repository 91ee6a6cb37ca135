// All pools at a glance.

import { powerChart, rangeOf } from "./chart.js";
import { el, facts, hash, link, panel, table } from "./dom.js";
import { count, power, sum } from "./format.js";
import { badge, legend, level, liveView, makersPanel, metered, noticesPanel, order, reason } from "./panels.js";

/** @import {Feed} from "./feed.js" */
/** @import {ClusterNode, Overview, Point, Pool, PoolView} from "./types.js" */

const SPAN_MILLIS = 120_000;
const MAX_NOTICES = 4;
const MAX_NAMED = 12;
const MAX_COORDINATED_NAMED = 4;

/**
 * @param {Overview} overview
 * @param {Feed} feed
 */
export function overviewPage(overview, feed) {
  const known = overview.pools.flatMap((pool) => liveView(pool) ?? []);
  const since = performance.now() - SPAN_MILLIS;
  const cards = troubledFirst(overview.pools).map((pool) => card(pool, feed.history(pool.name).filter((point) => point.at >= since)));
  return [
    el("div.summary", [headline(overview), totals(known, overview.pools.length)]),
    el("div.columns", [
      el("section", [
        el("div.heading", [el("h2", "Pools, last 2 minutes"), legend()]),
        cards.length ? el("div.cards", cards) : el("p.quiet", "There are no pools yet. Create them with: tidewell pools"),
      ]),
      el("aside", [makersPanel(known), nodesPanel(overview.nodes), noticesPanel(overview.notices, MAX_NOTICES)]),
    ]),
  ];
}

/** @param {Pool[]} pools */
function troubledFirst(pools) {
  return ["alarm", "warning", "calm"].flatMap((wanted) => pools.filter((pool) => level(pool) === wanted));
}

/** @param {Overview} overview */
function headline({ pools, nodes }) {
  const troubled = troubledFirst(pools).filter((pool) => level(pool) !== "calm");
  const down = nodes.filter((node) => !node.answering).length;
  return el("div.headline", [
    el("h1", troubled.length ? `Attention: ${troubled.length} of ${pools.length} pools` : "No pool needs attention"),
    el("p", [
      el(down ? "span.badge.alarm" : "span.quiet", `${nodes.length - down} of ${nodes.length} nodes answering`),
      ...troubled.slice(0, MAX_NAMED).map((pool) => link(pool.name, "pool", pool.name)),
      troubled.length > MAX_NAMED ? el("span.quiet", `and ${troubled.length - MAX_NAMED} more`) : "",
    ]),
  ]);
}

/**
 * Unknown is not zero, so totals say when they leave pools out. Each pool owes its own target, so the two directions are
 * summed apart: netted, a pool that is short upward would hide behind one that is short downward.
 * @param {PoolView[]} views
 * @param {number} pools
 */
function totals(views, pools) {
  const sold = sum(views, (view) => view.sold_watts);
  /** @type {(watts: (view: PoolView) => number) => string} */
  const total = (watts) => (views.length ? power(sum(views, watts), sold) : "–");
  /** @type {(sign: number, watts: (view: PoolView) => number) => string} */
  const oneWay = (sign, watts) => total((view) => (((view.target_watts || view.figures.delivered_watts) < 0 ? -1 : 1) === sign ? sign * watts(view) : 0));
  const [answering, units] = [sum(views, (view) => view.figures.answering), sum(views, (view) => view.figures.units)];
  return el("div", [
    facts([
      ["Target up", oneWay(1, (view) => view.target_watts)],
      ["Delivery up", metered(oneWay(1, (view) => view.figures.delivered_watts), views)],
      ["Target down", oneWay(-1, (view) => view.target_watts)],
      ["Delivery down", metered(oneWay(-1, (view) => view.figures.delivered_watts), views)],
      ["Sold up", total((view) => view.up.sold_watts)],
      ["Firm up", total((view) => view.figures.up.firm_watts)],
      ["Sold down", total((view) => view.down.sold_watts)],
      ["Firm down", total((view) => view.figures.down.firm_watts)],
      views.length ? [`Answering, of ${count(units)}`, count(answering)] : ["Answering", "–"],
    ]),
    views.length < pools ? el("span.badge.alarm", `These totals cover only ${views.length} of ${pools} pools`) : "",
  ]);
}

/**
 * @param {Pool} pool
 * @param {Point[]} history
 */
function card(pool, history) {
  const { name, view } = pool;
  const live = liveView(pool);
  /** @type {(watts: (view: PoolView) => number) => string} */
  const figure = (watts) => (live ? power(watts(live), live.sold_watts) : "–");
  return el(
    `a.card.${level(pool)}`,
    [
      el("div.heading", [el("h3", name), badge(pool)]),
      powerChart(history, SPAN_MILLIS, rangeOf(history, view?.sold_watts ?? 0)),
      facts([
        ["Target", figure((seen) => seen.target_watts)],
        ["Delivery", metered(figure((seen) => seen.figures.delivered_watts), live ? [live] : [])],
        ["Reserve", figure((seen) => (seen.target_watts < 0 ? seen.figures.down : seen.figures.up).reserve_watts)],
      ]),
      reason(pool),
      order(pool),
    ],
    { href: hash("pool", name) },
  );
}

/**
 * Short rows, and nodes in trouble first, so that they stay on the screen in a large cluster.
 * @param {ClusterNode[]} nodes
 */
function nodesPanel(nodes) {
  /** @type {(node: ClusterNode) => number} */
  const trouble = (node) => (node.answering ? Number(!node.ready) : 2);
  const rows = nodes.toSorted((one, other) => trouble(other) - trouble(one)).map((node) => [
    el("a", `Node ${node.id}`, { href: node.address }),
    nodeState(node),
    node.answering ? count(node.replicas) : "–",
    coordinated(node.coordinates),
  ]);
  return panel("Nodes", table(["Node", "State", ">Replicas", "Coordinates"], rows));
}

/** @param {string[]} pools */
function coordinated(pools) {
  const names = pools.join(" ");
  return pools.length > MAX_COORDINATED_NAMED ? el("span", `${pools.length} pools`, { title: names }) : names;
}

/** @param {ClusterNode} node */
function nodeState(node) {
  if (!node.answering) return el("span.badge.alarm", "Not answering");
  if (node.ready) return el("span.badge.calm", "Ready");
  return el("span.badge.warning", node.replicas_behind ? `${node.replicas_behind} not ready` : "Not ready");
}
