// All pools at a glance.

import { incidentList } from "./alarms.js";
import { liveSpan, powerChart, rangeOf } from "./chart.js";
import { el, facts, hash, link, panel, table } from "./dom.js";
import { count, power, sum } from "./format.js";
import { legend, makersPanel, metered, meteredNote, noticesPanel } from "./panels.js";
import { adviceList, badge, compareGravity, liveView, order, reason, standing, statesOf, troubledFirst } from "./standing.js";

/** @import {Feed} from "./feed.js" */
/** @import {ClusterNode, Overview, Point, Pool, PoolView} from "./types.js" */

const SPAN_MILLIS = 120_000;
const MAX_CARDS = 12;
const MAX_INCIDENTS = 3;
const MAX_NOTICES = 4;
const MAX_COORDINATED_NAMED = 4;

/**
 * @param {Overview} overview
 * @param {Feed} feed
 */
export function overviewPage(overview, feed) {
  const { pools } = overview;
  const known = pools.flatMap((pool) => liveView(pool) ?? []);
  const worst = new Set(pools.toSorted(compareGravity).slice(0, MAX_CARDS));
  const shown = troubledFirst(pools.filter((pool) => worst.has(pool)));
  feed.open(shown.map((pool) => pool.name));
  return [
    el("div.summary", [headline(overview), totals(known, pools.length)]),
    el("div.columns", [
      el("div.stack", [
        el("section", [
          el("div.heading", [el("h2", "Pools, last 2 minutes"), legend()]),
          shown.length
            ? el("div.cards", shown.map((pool) => card(overview, pool, feed.history(pool.name))))
            : el("p.quiet", "There are no pools yet. Create them with: tidewell pools"),
          el("p.more", pools.length > shown.length ? [`Those in trouble come first. `, link(`List all ${count(pools.length)} pools`, "pools")] : []),
        ]),
        panel("Advice", adviceList(overview, pools)),
      ]),
      el("aside", [
        overview.reader.reads_alarms
          ? panel("Alarms", ...incidentList(overview, feed, MAX_INCIDENTS))
          : noticesPanel(overview.notices, MAX_NOTICES),
        makersPanel(overview.makers, known.length > 0),
        nodesPanel(overview.nodes),
      ]),
    ]),
  ];
}

/** @param {Overview} overview */
function headline({ pools, nodes, makers_out }) {
  const troubled = troubledFirst(pools).filter((pool) => standing(pool).level !== "calm");
  const down = nodes.filter((node) => !node.answering).length;
  const counts = [...Map.groupBy(troubled.flatMap(statesOf), (words) => words)];
  return el("div.headline", [
    troubled.length
      ? el(`h1.${standing(troubled[0]).level}`, `Attention: ${count(troubled.length)} of ${count(pools.length)} pools`)
      : el("h1", "No pool needs attention"),
    el("p", [
      el(down ? "span.badge.alarm" : "span.quiet", `${nodes.length - down} of ${nodes.length} nodes answering`),
      makers_out.length ? el("span.badge.warning", ["Outage of ", makers_out.length > 1 ? `${makers_out.length} makers` : el("bdi", `maker ${makers_out[0]}`)]) : "",
      ...counts.map(([words, alike]) => link(`${words}: ${count(alike.length)}`, "pools", "state", words)),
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
  /** @type {(figure: string) => string} */
  const ifKnown = (figure) => (views.length ? figure : "–");
  /** @type {(watts: (view: PoolView) => number) => string} */
  const total = (watts) => ifKnown(power(sum(views, watts)));
  /** @type {(sign: number, way: string) => [string, string][]} */
  const oneWay = (sign, way) => {
    const own = views.filter((view) => ((view.target_watts || view.delivered_watts) < 0 ? -1 : 1) === sign);
    return [
      [`Target ${way}`, ifKnown(power(sign * sum(own, (view) => view.target_watts)))],
      [`Delivery ${way}`, ifKnown(metered(sign * sum(own, (view) => view.delivered_watts), own))],
    ];
  };
  const [answering, units] = [sum(views, (view) => view.answering), sum(views, (view) => view.units)];
  return el("div", [
    facts([
      ...oneWay(1, "up"),
      ...oneWay(-1, "down"),
      ["Sold up", total((view) => view.up.sold_watts)],
      ["Firm up", total((view) => view.up.firm_watts)],
      ["Sold down", total((view) => view.down.sold_watts)],
      ["Firm down", total((view) => view.down.firm_watts)],
      views.length ? [`Answering, of ${count(units)}`, count(answering)] : ["Answering", "–"],
    ]),
    meteredNote(views),
    views.length < pools ? el("span.badge.alarm", `These totals cover only ${count(views.length)} of ${count(pools)} pools`) : "",
  ]);
}

/**
 * @param {Overview} overview
 * @param {Pool} pool
 * @param {Point[]} history
 */
function card(overview, pool, history) {
  const live = liveView(pool);
  const span = liveSpan(SPAN_MILLIS);
  const points = history.filter((point) => point.at >= span.from);
  return el(
    `a.card.${standing(pool).level}`,
    [
      el("div.heading", [el("h3", pool.name), badge(pool)]),
      powerChart(points, span, rangeOf(points, pool.view?.sold_watts ?? 0)),
      facts([
        ["Target", live ? power(live.target_watts) : "–"],
        ["Delivery", live ? metered(live.delivered_watts, [live]) : "–"],
        ["Reserve", live ? power((live.target_watts < 0 ? live.down : live.up).reserve_watts) : "–"],
      ]),
      reason(overview, pool),
      order(pool),
    ],
    { href: hash("pool", pool.name), "data-key": `card ${pool.name}` },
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
