// The list of open attacks under the wall.

import { chips } from "./chips.js";
import { byId, el, show, table } from "./dom.js";
import { LongList } from "./long-list.js";
import { orderButton } from "./order.js";
import { bits } from "./prefixes.js";
import { beganOf, rowsOf, totalNow, totalPeak, vectorsOf } from "./totals.js";
import * as words from "./words.js";

/** @typedef {import("./totals.js").Row} Row */

const ENTRANCES = 2;
const HEADINGS = ["victim", "customer", "vectors", "now", "peak", "for", "mitigation", "acknowledged", "region", "entrances"];
/** So many proposals go before the largest floods. */
const LIFTED = 5;

/** @typedef {{parts: Row, extent: () => string, isProposed: boolean, texts: () => string[]}} Item */

/** @type {LongList<Item>} */
export const attackList = new LongList("attacks", {
  orders: {
    peak: ({ parts }) => -totalPeak(parts).bps,
    "size now": ({ parts }) => -totalNow(parts).bps,
    newest: ({ parts }) => -beganOf(parts),
    "least mitigated": ({ extent, isProposed }) => (isProposed ? -1 : ["none", "unknown", "part", "whole"].indexOf(extent())),
    victim: ({ parts: [{ victim }] }) => (victim ? bits(victim) : ""),
    customer: ({ parts: [{ customer }] }) => customer?.toLowerCase() ?? "",
  },
  describe: ({ parts, texts }) => ({
    prefix: parts[0].victim,
    customers: [parts[0].customer],
    text: () => [...parts.flatMap(({ id, vectors }) => [id, ...vectors]), ...texts()],
  }),
});

/**
 * @param {Floor} floor
 * @param {string} selected a region, or none for all
 */
export function showAttackList(floor, selected) {
  const { attacks, mitigation } = floor;
  const all = rowsOf(attacks.list().filter(({ region }) => !selected || region === selected)).map((parts) => ({
    parts,
    extent: () => mitigation.extent(parts[0]),
    isProposed: parts.some(({ id }) => mitigation.proposals(id).length),
    texts: () => [...parts.flatMap((attack) => mitigation.of(attack).map(words.mitigation)), ...routerNames(floor, parts)],
  }));
  const found = attackList.select(all);
  const lifted = attackList.isInUsualOrder ? found.filter(({ isProposed }) => isProposed).slice(0, LIFTED) : [];
  const { items, place, controls, buttons } = attackList.page([...new Set([...lifted, ...found])], all.length);
  const open = items.map(({ parts }) => parts);
  const title = `${words.count(all.length, "open attack")}${selected && ` in ${selected}`}`;
  const lack = attacks.missed && `${words.outOfReach(attacks.missed)}, so some may be missing.`;
  const doubt = attacks.isFresh ? lack : "No server gives the list, so it may be out of date.";
  const stale = doubt && el("span", { class: "stale" }, doubt);
  byId("attacks").hidden = byId("to-attacks").hidden = !all.length && !stale;
  show(byId("attacks-title"), all.length ? title : "Open attacks", place, stale, controls);
  show(byId("attacks-table"), open.length > 0 && table(HEADINGS, open.map((parts) => row(floor, parts)), open.map(([{ id }]) => id)));
  show(byId("more-attacks"), buttons);
}

/** @param {{id: string, victim: string | null}} attack */
export const attackLink = (attack) => el("a", { class: "victim", href: `#/attack/${attack.id}` }, words.victim(attack));

/** @param {Attack[]} parts each is linked under its region's name */
export const regionLinks = (parts) => el("span", {}, ...[...Map.groupBy(parts, ({ region }) => region)].flatMap(([region, [first]]) => [el("a", { href: `#/attack/${first?.id}` }, region), " "]));

/** @param {Row} parts whose peaks are added up, though they may have come at different times */
export const upTo = (parts) => (parts.length > 1 ? "up to " : "");

/** @param {Row} parts */
export const regions = (parts) => (parts.length > 1 ? regionLinks(parts) : parts[0].region);

/**
 * @param {Floor} floor
 * @param {Row} parts
 */
const routerNames = ({ routers }, parts) => parts.flatMap(({ region, entrances }) => entrances.map((vantage) => routers.name(region, vantage)));

/**
 * @param {Floor} floor
 * @param {Row} parts
 */
export function entrances(floor, parts) {
  const names = routerNames(floor, parts);
  const total = parts.reduce((sum, attack) => sum + attack.routers, 0);
  return el("span", { title: names.join(", ") }, words.someOf(names, ENTRANCES, total));
}

/**
 * @param {Floor} floor
 * @param {Row} parts
 */
function row(floor, parts) {
  const { attacks, mitigation } = floor;
  const [[largest], peak] = [parts, totalPeak(parts)];
  const acknowledged = parts.map((attack) => mitigation.acknowledgement(attack)).find(Boolean);
  const proposing = parts.find(({ id }) => mitigation.isKnown && mitigation.proposals(id).length > 0);
  const done = new Map(parts.flatMap((attack) => chips(floor, attack)).map((chip) => [chip.textContent, chip]));
  return [
    attackLink(largest),
    largest.customer,
    words.vectors(vectorsOf(parts)),
    attacks.isFresh ? sizeNow(floor, parts) : "?",
    largest.victim && upTo(parts) + words.bits(peak),
    words.age(floor.time() - beganOf(parts)),
    el("span", { class: "chips" }, ...done.values(), proposing && orderButton("confirm", proposing)),
    acknowledged ? el("span", { title: acknowledged.note ?? "" }, `✓ ${acknowledged.by}`) : orderButton("acknowledge", largest),
    regions(parts),
    entrances(floor, parts),
  ];
}

/**
 * A flood that nobody sees has stopped only if the routers that carried it are heard.
 * @param {Floor} floor
 * @param {Row} parts
 */
export function sizeNow({ attacks, routers }, parts) {
  const total = totalNow(parts);
  if (!parts[0].victim) return "";
  if (parts.some(({ region }) => attacks.isMissed(region))) return total.pps ? `${words.bothSizes(total)} + ?` : "?";
  if (total.pps) return words.bothSizes(total);
  return parts.every(({ region, entrances }) => routers.areHeard(region, entrances)) ? "not seen" : "?";
}
