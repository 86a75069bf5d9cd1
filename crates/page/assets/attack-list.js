// The list of open attacks under the wall.

import { byId, el, show, table } from "./dom.js";
import { isInForce } from "./mitigation.js";
import { orderButton } from "./order.js";
import * as words from "./words.js";

const ROWS = 100;
const ENTRANCES = 2;
const HEADINGS = ["victim", "customer", "vectors", "now", "peak", "for", "mitigation", "acknowledged", "region", "entrances"];

let rows = ROWS;
byId("more-attacks").addEventListener("click", () => (rows *= 4));

/**
 * @param {Floor} floor
 * @param {string} selected a region, or none for all
 */
export function showAttackList(floor, selected) {
  const { attacks, mitigation } = floor;
  const all = attacks.list().filter(({ region }) => !selected || region === selected);
  const { first = [], rest = [] } = Object.groupBy(all, (attack) => (mitigation.needsConfirming(attack) ? "first" : "rest"));
  const open = [...first, ...rest].slice(0, rows);
  const title = `${words.count(all.length, "open attack")}${selected && ` in ${selected}`}`;
  const stale = !attacks.isFresh && el("span", { class: "stale" }, "No server gives the list, so it may be out of date.");
  byId("attacks").hidden = byId("to-attacks").hidden = !open.length && !stale;
  byId("more-attacks").hidden = all.length <= rows;
  show(byId("attacks-title"), open.length ? title : "Open attacks", stale);
  show(byId("more-attacks"), `Show more than these ${words.number(rows)}`);
  show(byId("attacks-table"), open.length > 0 && table(HEADINGS, open.map((attack) => row(floor, attack)), open.map(({ id }) => id)));
}

/** @param {{id: string, victim: string | null}} attack */
export const attackLink = (attack) => el("a", { class: "victim", href: `#/attack/${attack.id}` }, words.victim(attack));

/**
 * @param {Floor} floor
 * @param {Attack} attack
 */
export function entrances({ routers }, attack) {
  const names = attack.entrances.map((vantage) => routers.name(attack.region, vantage));
  return el("span", { title: names.join(", ") }, words.someOf(names, ENTRANCES, attack.routers));
}

/**
 * @param {Floor} floor
 * @param {Attack} attack
 */
function row(floor, attack) {
  const acknowledged = floor.mitigation.acknowledgement(attack);
  return [
    attackLink(attack),
    attack.customer,
    words.vectors(attack),
    !floor.attacks.isFresh ? "?" : words.sizeNow(attack),
    attack.victim && words.rate(attack.peak_bps, "bit/s"),
    words.age(floor.time() - attack.began_ms),
    mitigationOf(floor, attack),
    acknowledged ? el("span", { title: acknowledged.note ?? "" }, `✓ ${acknowledged.by}`) : orderButton("acknowledge", attack),
    attack.region,
    entrances(floor, attack),
  ];
}

/**
 * @param {Floor} floor
 * @param {Attack} attack
 */
function mitigationOf({ mitigation }, attack) {
  if (!mitigation.isFresh || !mitigation.page) return "?";
  const chips = new Map();
  for (const done of mitigation.of(attack)) {
    const isDown = mitigation.isControllerDown(done);
    const text = words.mitigation(done) + (isDown ? ", controller down" : "");
    chips.set(text, el("span", { class: isInForce(done) && !isDown ? "chip done" : "chip waits", title: done.reason ?? done.rule ?? done.prefix }, text));
  }
  const confirm = mitigation.needsConfirming(attack) && orderButton("confirm", attack);
  const none = mitigation.pause ? "paused" : mitigation.page.controllers.length ? "none" : "no controller";
  return el("span", { class: "chips" }, ...chips.values(), confirm, !chips.size && el("span", { class: "quiet" }, none));
}
