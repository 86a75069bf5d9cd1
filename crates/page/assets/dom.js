// Builds elements. Text always becomes a text node, so nothing from a server is read as markup.

/** @typedef {Node | string | false | null | undefined} Child */

const SVG_TAGS = ["svg", "rect", "path", "line", "text", "title"];

/**
 * @param {string} tag
 * @param {Record<string, string | number>} attributes
 * @param {...Child} children
 */
export function el(tag, attributes, ...children) {
  const element = SVG_TAGS.includes(tag) ? document.createElementNS("http://www.w3.org/2000/svg", tag) : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  element.append(...present(children));
  return element;
}

/**
 * Changes the children that are there, and no more than it must, so that focus, selections and clicks survive.
 * One with a `data-key` stays the same element wherever it moves, so a button never comes to mean another attack.
 * @param {Element} parent
 * @param {...Child} children
 */
export function show(parent, ...children) {
  const wanted = present(children);
  const olds = Map.groupBy(parent.childNodes, keyOf);
  const focused = document.activeElement;
  const hadFocus = focused instanceof HTMLElement && parent !== focused && parent.contains(focused);
  const nodes = wanted.map((node) => {
    const old = olds.get(keyOf(node))?.shift();
    if (old?.isEqualNode(node)) return old;
    if (old instanceof Element && node instanceof Element && old.tagName === node.tagName) return update(old, node);
    old?.remove();
    return node;
  });
  for (const unused of olds.values()) unused.forEach((old) => old.remove());
  /** @type {Node | null} */
  let next = parent.firstChild;
  for (const node of nodes) {
    if (node === next) next = node.nextSibling;
    else parent.insertBefore(node, next);
  }
  if (hadFocus && document.activeElement === document.body) {
    (focused.isConnected ? focused : /** @type {HTMLElement | null} */ (parent.closest("[tabindex]")))?.focus({ preventScroll: true });
  }
}

/** @param {Node} node */
const keyOf = (node) => (node instanceof Element ? node.getAttribute("data-key") : null);

/**
 * @param {Element} old
 * @param {Element} wanted
 */
function update(old, wanted) {
  for (const name of old.getAttributeNames()) if (!wanted.hasAttribute(name)) old.removeAttribute(name);
  for (const { name, value } of wanted.attributes) if (old.getAttribute(name) !== value) old.setAttribute(name, value);
  show(old, ...wanted.childNodes);
  return old;
}

/** @param {Child[]} children */
function present(children) {
  return children.flatMap((child) => (!child ? [] : typeof child === "string" ? new Text(child) : child));
}

/** @param {string} id */
export const byId = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/**
 * Moves the keyboard and the screen to an element's beginning. By itself, `focus` would show the middle of a tall one.
 * @param {Element | null} element
 */
export function goTo(element) {
  if (!(element instanceof HTMLElement)) return;
  element.focus({ preventScroll: true });
  element.scrollTop = 0;
  element.scrollIntoView({ block: "start" });
}

/** A longer word, such as an IPv6 address, would break in a list's narrow column. */
const LONG_WORD = /\S{22}/;

/** @param {[string, Child][]} all each name with its fact, which may be lacking */
export function facts(all) {
  /** @param {string | Node} fact */
  const isWide = (fact) => LONG_WORD.test((typeof fact === "string" ? fact : fact.textContent) ?? "");
  return el("dl", {}, ...all.map(([name, fact]) => fact && el("div", { "data-key": name, class: isWide(fact) ? "wide" : "" }, el("dt", {}, name), el("dd", {}, fact))));
}

/**
 * Each cell carries its heading, for a narrow screen.
 * @param {string[]} headings
 * @param {Child[][]} rows
 * @param {string[]} [keys] of rows that move
 */
export function table(headings, rows, keys) {
  return el(
    "table",
    {},
    el("thead", {}, el("tr", { class: "headings" }, ...headings.map((heading) => el("th", { scope: "col" }, heading)))),
    ...rows.map((row, k) => el("tr", keys?.[k] ? { "data-key": keys[k] } : {}, ...row.map((cell, column) => el("td", { "data-heading": headings[column] ?? "" }, cell)))),
  );
}
