// The list of open attacks under the wall.

import { chips } from "./chips.js";
import { byId, el, show, table } from "./dom.js";
import { orderButton } from "./order.js";
import { Pager, ROWS } from "./pager.js";
import * as words from "./words.js";

const ENTRANCES = 2;
const HEADINGS = ["victim", "customer", "vectors", "now", "peak", "for", "mitigation", "acknowledged", "region", "entrances"];

const pager = new Pager();
byId("attacks").addEventListener("click", ({ target }) => pager.turn(target));

/**
 * @param {Floor} floor
 * @param {string} selected a region, or none for all
 */
export function showAttackList(floor, selected) {
  const { attacks, mitigation } = floor;
  const all = attacks.list().filter(({ region }) => !selected || region === selected);
  const { first = [], rest = [] } = Object.groupBy(all, (attack) => (mitigation.proposals(attack.id).length ? "first" : "rest"));
  if (pager.first >= all.length) pager.first = 0;
  const open = pager.rows([...first, ...rest]);
  const range = all.length > ROWS && el("span", { class: "quiet" }, `${words.number(pager.first + 1)} to ${words.number(pager.first + open.length)}`);
  const title = `${words.count(all.length, "open attack")}${selected && ` in ${selected}`}`;
  const stale = !attacks.isFresh && el("span", { class: "stale" }, "No server gives the list, so it may be out of date.");
  byId("attacks").hidden = byId("to-attacks").hidden = !open.length && !stale;
  show(byId("attacks-title"), open.length ? title : "Open attacks", range, stale);
  show(byId("attacks-table"), open.length > 0 && table(HEADINGS, open.map((attack) => row(floor, attack)), open.map(({ id }) => id)));
  show(byId("more-attacks"), pager.buttons("Previous", pager.first + ROWS < all.length && "Next"));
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
  const { attacks, mitigation } = floor;
  const acknowledged = mitigation.acknowledgement(attack);
  const confirm = mitigation.isKnown && mitigation.proposals(attack.id).length > 0 && orderButton("confirm", attack);
  return [
    attackLink(attack),
    attack.customer,
    words.vectors(attack),
    attacks.isFresh ? sizeNow(floor, attack) : "?",
    attack.victim && words.rate(attack.peak_bps, "bit/s"),
    words.age(floor.time() - attack.began_ms),
    el("span", { class: "chips" }, ...chips(floor, attack), confirm),
    acknowledged ? el("span", { title: acknowledged.note ?? "" }, `✓ ${acknowledged.by}`) : orderButton("acknowledge", attack),
    attack.region,
    entrances(floor, attack),
  ];
}

/**
 * A flood that no judge sees has stopped only if the routers that carried it are heard.
 * @param {Floor} floor
 * @param {Attack} attack
 */
export function sizeNow({ routers }, attack) {
  const { victim, bps, pps } = attack;
  return !victim ? "" : pps ? words.size(bps, pps) : routers.areHeard(attack.region, attack.entrances) ? "not seen" : "?";
}
