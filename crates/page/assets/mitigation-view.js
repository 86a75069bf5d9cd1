// The controllers, all that they have in force, and the orders that stand.

import { chip } from "./chips.js";
import { el, table } from "./dom.js";
import { LongList } from "./long-list.js";
import { isInDoubt } from "./mitigation.js";
import { orderButton, undoButton } from "./order.js";
import { bits } from "./prefixes.js";
import * as words from "./words.js";

const ROWS = 500;
/** Of one route's attacks, and of its other customers. */
const NAMED = 3;
/** A row lists no more of its attacks. */
const MOST_LISTED = 32;

/** @type {import("./long-list.js").Traits<Diversion>} */
const ROUTES = {
  orders: {
    prefix: ({ prefix }) => bits(prefix),
    newest: ({ since_ms }) => -(since_ms ?? Infinity),
    widest: ({ prefix }) => words.length(prefix),
    customer: ({ customer }) => customer?.toLowerCase() ?? "",
    action: words.mitigation,
  },
  describe: (done) => ({
    prefix: done.prefix,
    customers: [done.customer, ...(done.other_customers ?? [])],
    text: () => [done.action, words.mitigation(done), done.rule, done.reason, done.controller, done.output, done.by, ...done.attacks],
  }),
};
const lists = { waiting: new LongList("waiting", ROUTES), diversions: new LongList("diversions", ROUTES) };

export class MitigationView {
  title = "Mitigation";
  /** @type {unknown[]} what was drawn last. A thousand rows are drawn again only when that changes. */
  #drawn = [];
  #floor;

  /** @param {Floor} floor */
  constructor(floor) {
    this.#floor = floor;
  }

  draw() {
    const { page, pause, orders: all, isFresh } = this.#floor.mitigation;
    if (!page) return ["Waiting for a server…"];
    const state = [page, isFresh, all?.map(({ id }) => id).join(), lists.waiting.revision, lists.diversions.revision];
    if (state.every((part, k) => part === this.#drawn[k])) return undefined;
    this.#drawn = state;
    const orders = all?.filter(({ attack }) => !attack).toReversed() ?? [];
    const orderRows = orders.map((order) => [words.date(order.given_ms), `${words.order(order)}${order.missed ? `, but not in zone ${order.missed.join(", ")}` : ""}`, order.by, order.expires_ms ? words.date(order.expires_ms) : "it is released"]);
    /** @param {string} title @param {number} count @param {boolean} isSure */
    const heading = (title, count, isSure) => el("h3", {}, `${title} (${isSure ? words.number(count) : "not known"})`);
    /** @param {string} title @param {number} count @param {boolean} isSure @param {() => Node} body */
    const section = (title, count, isSure, body) => el("section", {}, heading(title, count, isSure), count > 0 && body());
    const isKnown = this.#floor.mitigation.isKnown && !page.missed;
    const inDoubt = page.waiting.filter(isInDoubt).length;
    /** @param {string} title @param {keyof lists} name @param {boolean} isSure */
    const routes = (title, name, isSure) => {
      const { items, place, controls, buttons } = lists[name].page(lists[name].select(page[name]), page[name].length);
      const rows = el("div", {}, items.length > 0 && diversionTable(this.#floor, items));
      return el("section", { id: name, tabindex: -1 }, heading(title, page[name].length, isSure), el("p", { class: "actions" }, controls, place), rows, buttons);
    };
    const lack = page.missed ? `${words.outOfReach(page.missed)}, so some routes may be missing.` : "No controller has reported. One that is down withdraws nothing.";
    const doubt = isFresh ? lack : "No server answers. This is what was last heard.";
    return [
      el("p", { class: "actions" }, orderButton("divert"), orderButton("release"), (!all || !pause) && orderButton("pause"), (!all || pause) && orderButton("resume")),
      el("div", {}, !isKnown && el("p", { class: "advisory" }, doubt)),
      el("div", {}, inDoubt > 0 && el("p", { class: "advisory" }, `An output is not heard, so its routers may still hold ${words.number(inDoubt)} of the routes and rules that wait.`)),
      section("Controllers", page.controllers.length, isKnown, () => controllers(page.controllers, this.#floor.time(), isFresh)),
      routes("Waiting", "waiting", isKnown),
      routes("In force", "diversions", isKnown && !inDoubt),
      section("Orders that stand", orders.length, Boolean(all), () => table(["given (UTC)", "order", "by", "until"], orderRows)),
    ];
  }
}

/**
 * @param {Controller[]} all
 * @param {number} time
 * @param {boolean} isFresh
 */
function controllers(all, time, isFresh) {
  const rows = all.flatMap(({ name, up, out_of_reach, heard_ms, trouble, outputs }) => {
    const state = !isFresh || out_of_reach ? "not known" : up ? (trouble ?? "up") : `down for ${words.age(time - heard_ms)}`;
    const head = () => [name, el("span", { class: state === "up" ? "chip done" : "chip waits" }, state)];
    /** @param {number} used @param {number} most */
    const budget = (used, most) => (!most && !used ? "-" : most < 1e9 ? `${words.number(used)} of ${words.number(most)}` : words.number(used));
    const own = outputs.map(({ name, kind, routes, max_routes, rules, max_rules, queued, session, error }) => [
      ...head(),
      `${name} (${kind})`,
      budget(routes, max_routes),
      budget(rules, max_rules),
      words.number(queued),
      session && el("span", { class: session.established ? "chip done" : "chip waits" }, `${session.neighbor ?? "any neighbor"}: ${session.established ? "up" : "down"}`),
      error && el("span", { class: "stale" }, error),
    ]);
    return own.length ? own : [[...head(), "no output"]];
  });
  return table(["controller", "state", "output", "routes", "rules", "queued", "BGP session", "error"], rows);
}

/**
 * @param {Floor} floor
 * @param {Diversion[]} all
 * @param {Parameters<typeof chip>[2]} [flood]
 * @param {string | null} [customer] whose attack the table is shown for
 */
export function diversionTable(floor, all, flood, customer) {
  const shown = all.slice(0, ROWS);
  const rows = shown.map((done) => {
    const attack = done.attacks.at(-1);
    const [first, ...others] = new Set([customer, done.customer, done.other_customers].flatMap((names) => names ?? []));
    const links = done.attacks.slice(-NAMED).toReversed().flatMap((id) => [el("a", { href: `#/attack/${id}` }, id), " "]);
    return [
      el("b", {}, done.prefix),
      others.length ? `${first}, shared with ${words.someOf(others, NAMED)}` : first,
      chip(floor, done, flood),
      [done.rule, done.reason].filter(Boolean).join(": "),
      [done.controller, done.output].filter(Boolean).join(" → "),
      done.by ?? "policy",
      done.since_ms !== null && el("time", {}, words.date(done.since_ms)),
      attack && el("span", {}, ...links, moreAttacks(done)),
      button(done),
    ];
  });
  const keys = shown.map(({ controller, output, prefix, action, rule }) => JSON.stringify([controller, output, prefix, action, rule]));
  const more = all.length > ROWS && el("p", { class: "quiet" }, `These are the first ${ROWS}. The Mitigation view lists all.`);
  return el("div", {}, table(["prefix", "customer", "action", "detail", "at", "by", "since (UTC)", "attack", ""], rows, keys), more);
}

/** @param {Diversion} done */
function moreAttacks({ attacks: { length } }) {
  return length >= MOST_LISTED ? `+${words.number(length - NAMED)} or more` : length > NAMED && `+${words.number(length - NAMED)}`;
}

/** @param {Diversion} done */
function button(done) {
  const [id, route] = [done.attacks.at(-1), { victim: done.prefix, only: done.rule ?? done.action }];
  if (id && done.state === "proposed") return orderButton("confirm", { id, ...route });
  if (id && ["released", "dismissed"].includes(words.overruled(done) || "")) return undoButton({ id, victim: done.prefix });
  // A person's order stands until it is released, even if the rules refuse it.
  return (done.state !== "refused" || (done.by && !id)) && orderButton("release", route);
}
