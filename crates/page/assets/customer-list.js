// The customers that are hit worst, above the open attacks.

import { attackLink, attackList, upTo } from "./attack-list.js";
import { byId, el, show, table } from "./dom.js";
import { BY_CUSTOMER, LongList } from "./long-list.js";
import { rowsOf, totalNow, totalPeak, vectorsOf } from "./totals.js";
import * as words from "./words.js";

/** @typedef {{name: string, open: Attack[], floods: import("./totals.js").Row[], now: import("./totals.js").Total, bare: number}} Customer */

const ROWS = 5;
const HEADINGS = ["customer", "attacks", "now", "not mitigated", "largest"];

/** @type {LongList<Customer>} */
const list = new LongList(
  "customers",
  {
    // By the sure size, which no faulty router can raise.
    orders: { size: ({ now }) => -now.sureBps, attacks: ({ floods }) => -floods.length, "not mitigated": ({ bare }) => -bare, name: ({ name }) => name.toLowerCase() },
    describe: ({ name }) => ({ prefix: null, customers: [name], text: () => [] }),
  },
  ROWS,
);

byId("customers").addEventListener("click", ({ target }) => {
  const name = target instanceof HTMLElement ? target.dataset["customer"] : undefined;
  if (name !== undefined) attackList.setFilter(BY_CUSTOMER + name);
});

/**
 * @param {Floor} floor
 * @param {string} selected a region, or none for all
 */
export function showCustomerList(floor, selected) {
  const named = floor.attacks.list().filter(({ region, victim }) => victim && (!selected || region === selected));
  // A list of so few attacks says as much.
  if ((byId("customers").hidden = named.length <= ROWS)) return;
  const all = [...Map.groupBy(named, ({ customer }) => customer ?? "")].map(([name, open]) => {
    const floods = rowsOf(open);
    const bare = floods.filter((parts) => parts.some((attack) => ["none", "unknown"].includes(floor.mitigation.extent(attack)))).length;
    return { name, open, floods, now: totalNow(open), bare };
  });
  const { items, place, controls, buttons } = list.page(list.select(all), all.length);
  show(byId("customers-title"), `${words.count(all.filter(({ name }) => name).length, "customer")} under attack`, place, controls);
  show(byId("customers-table"), table(HEADINGS, items.map((own) => row(floor, own)), items.map(({ name }) => BY_CUSTOMER + name)), buttons);
}

/**
 * @param {Floor} floor
 * @param {Customer} customer
 */
function row({ attacks, mitigation }, { name, open, floods, now, bare }) {
  const regions = [...new Set(open.map(({ region }) => region))];
  const largest = floods.reduce((best, parts) => (totalPeak(parts).bps > totalPeak(best).bps ? parts : best));
  return [
    el("button", { type: "button", "data-customer": name, title: "List only its attacks" }, name || "no customer"),
    words.number(floods.length),
    !attacks.isFresh ? "?" : words.bits(now) + (regions.some(attacks.isMissed) ? " + ?" : ""),
    regions.every((region) => mitigation.isKnownIn(region)) ? el("span", { class: bare ? "stale" : "" }, words.number(bare)) : "?",
    el("span", {}, attackLink(largest[0]), ` ${words.vectors(vectorsOf(largest))}, peak ${upTo(largest)}${words.bits(totalPeak(largest))}`),
  ];
}
