// Builds and updates the page. Text only ever goes into text nodes, so no name can become markup.

/** @typedef {Node | string} Child */

const SVG_TAGS = new Set(["svg", "path", "rect"]);

/**
 * @param {string} selector a tag, followed by any classes: "td.number"
 * @param {Child | Child[]} [children]
 * @param {Record<string, string | number>} [attributes]
 * @returns {Element}
 */
export function el(selector, children = [], attributes = {}) {
  const [tag, ...classes] = selector.split(".");
  const element = SVG_TAGS.has(tag)
    ? document.createElementNS("http://www.w3.org/2000/svg", tag)
    : document.createElement(tag);
  element.classList.add(...classes.filter(Boolean));
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  element.append(...[children].flat());
  return element;
}

/**
 * A link to another view of this page.
 * @param {Child | Child[]} label
 * @param {...(string | number)} route
 */
export function link(label, ...route) {
  return el("a", label, { href: hash(...route) });
}

/** @param {...(string | number)} route */
export function hash(...route) {
  return "#/" + route.map(encodeURIComponent).join("/");
}

/**
 * @param {string[]} headings those that start with ">" are of numbers, and align right
 * @param {Child[][]} rows
 * @param {string} [ifEmpty]
 */
export function table(headings, rows, ifEmpty = "None.") {
  if (rows.length === 0) return el("p.quiet", ifEmpty);
  /** @type {(tag: string, cells: Child[]) => Element} */
  const row = (tag, cells) =>
    el("tr", cells.map((cell, i) => el(headings[i].startsWith(">") ? `${tag}.number` : tag, cell)));
  const head = row("th", headings.map((heading) => heading.replace(/^>/, "")));
  return el("div.scroll", el("table", [el("thead", head), el("tbody", rows.map((cells) => row("td", cells)))]));
}

/**
 * Words in which commands stand between backticks.
 * @param {string} words
 * @returns {Child[]}
 */
export function withCode(words) {
  return words.split("`").map((part, i) => (i % 2 ? el("code", part) : part));
}

/**
 * @param {string} title
 * @param {...Child} content
 */
export function panel(title, ...content) {
  return el("section.panel", [el("h2", title), ...content]);
}

/** @param {[string, Child][]} figures labels and values */
export function facts(figures) {
  return el("dl.facts", figures.map(([label, value]) => el("div", [el("dt", label), el("dd", value)])));
}

/**
 * Shows a view. Links and buttons change their places as lists are sorted anew, and the focus goes with the one that had it.
 * @param {Element} page
 * @param {Node[]} content
 */
export function show(page, content) {
  const focused = document.activeElement;
  const key = focused && page.contains(focused) ? keyOf(focused) : null;
  patch(page, content);
  if (!key || (focused?.isConnected && keyOf(focused) === key)) return;
  const same = [...page.querySelectorAll("a, button, input")].find((each) => keyOf(each) === key);
  if (same instanceof HTMLElement) same.focus({ preventScroll: true });
  else if (focused instanceof HTMLElement) focused.blur();
}

/**
 * A link is known by its address, unless that moves on by itself or is not the only one of its kind.
 * @param {Element} element
 */
function keyOf(element) {
  return element.getAttribute("data-key") ?? element.getAttribute("href");
}

/**
 * Makes the parent's children equal to these while touching only what differs, so that a refresh keeps the focus,
 * the scroll position and a click that is under way.
 * @param {Node} parent
 * @param {Node[]} wanted
 */
function patch(parent, wanted) {
  while (parent.childNodes.length > wanted.length) parent.lastChild?.remove();
  wanted.forEach((next, i) => {
    const shown = parent.childNodes[i];
    if (!shown) {
      parent.appendChild(next);
    } else if (shown instanceof Element && next instanceof Element && shown.tagName === next.tagName) {
      copyAttributes(next, shown);
      patch(shown, [...next.childNodes]);
    } else if (!shown.isEqualNode(next)) {
      shown.replaceWith(next);
    }
  });
}

/**
 * @param {Element} from
 * @param {Element} to
 */
function copyAttributes(from, to) {
  for (const name of to.getAttributeNames()) if (!from.hasAttribute(name)) to.removeAttribute(name);
  for (const { name, value } of from.attributes) if (to.getAttribute(name) !== value) to.setAttribute(name, value);
}
