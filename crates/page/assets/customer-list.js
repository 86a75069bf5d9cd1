// The customers that are hit worst, above the open attacks.

import { attackLink, attackList } from "./attack-list.js";
import { byId, el, show, table } from "./dom.js";
import { BY_CUSTOMER, LongList } from "./long-list.js";
import { peakBps, totalNow } from "./totals.js";
import * as words from "./words.js";

/** @typedef {{name: string, open: import("./totals.js").Row, bps: number, bare: number}} Customer */

const ROWS = 5;
const HEADINGS = ["customer", "attacks", "now", "not mitigated", "largest"];

/** @type {LongList<Customer>} */
const list = new LongList(
  "customers",
  {
    orders: { size: ({ bps }) => -bps, attacks: ({ open }) => -open.length, "not mitigated": ({ bare }) => -bare, name: ({ name }) => name.toLowerCase() },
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
  const all = [...Map.groupBy(named, ({ customer }) => customer ?? "")].map(([name, open]) => ({
    name,
    open: /** @type {import("./totals.js").Row} */ (open),
    bps: totalNow(open).bps,
    bare: open.filter((attack) => ["none", "unknown"].includes(floor.mitigation.extent(attack))).length,
  }));
  const { items, place, controls, buttons } = list.page(list.select(all), all.length);
  show(byId("customers-title"), `${words.count(all.length, "customer")} under attack`, place, controls);
  show(byId("customers-table"), table(HEADINGS, items.map((own) => row(floor, own)), items.map(({ name }) => BY_CUSTOMER + name)), buttons);
}

/**
 * @param {Floor} floor
 * @param {Customer} customer
 */
function row({ attacks, mitigation }, { name, open, bps, bare }) {
  const regions = [...new Set(open.map(({ region }) => region))];
  const [largest] = open;
  return [
    el("button", { type: "button", "data-customer": name, title: "List only its attacks" }, name || "no customer"),
    words.number(open.length),
    !attacks.isFresh ? "?" : words.rate(bps, "bit/s") + (regions.some(attacks.isMissed) ? " + ?" : ""),
    regions.every((region) => mitigation.isKnownIn(region)) ? el("span", { class: bare ? "stale" : "" }, words.number(bare)) : "?",
    el("span", {}, attackLink(largest), ` ${words.vectors(largest)}, peak ${words.rate(peakBps(largest), "bit/s")}`),
  ];
}
