// A list that can be filtered, sorted and paged. It outlives the elements that show it.

import { el } from "./dom.js";
import { Pager } from "./pager.js";
import { bits } from "./prefixes.js";
import * as words from "./words.js";

/** A shorter list is read at a glance, and gets no controls. */
const SHORT = 10;
const ADDRESS = /^((\d+\.){3}\d+|[\da-f:]*::[\da-f:]*|([\da-f]+:){7}[\da-f]+)(\/\d+)?$/;
export const BY_CUSTOMER = "customer:";

/**
 * @template T
 * @typedef {object} Traits
 * @property {Record<string, (item: T) => number | string>} orders by their names. The least comes first, and the first order is the usual one.
 * @property {(item: T) => {prefix: string | null, customers: (string | null)[], text: () => unknown[]}} describe
 */

/** @template T */
export class LongList {
  filter = "";
  /** Whether any row has passed the filter since it was set. */
  #hasFound = false;
  #order;
  #pager;
  #traits;
  #name;
  /** Rises with each change by a person. */
  revision = 0;

  /**
   * @param {string} name the id of the element that holds its controls and rows
   * @param {Traits<T>} traits
   * @param {number} [rows] on a page
   */
  constructor(name, traits, rows) {
    this.#name = name;
    this.#traits = traits;
    this.#pager = new Pager(rows);
    this.#order = Object.keys(traits.orders)[0] ?? "";
    for (const type of ["input", "click"]) document.addEventListener(type, ({ target }) => this.#onEvent(type, target));
  }

  get isInUsualOrder() {
    return this.#order === Object.keys(this.#traits.orders)[0];
  }

  /** @param {string} filter */
  setFilter(filter) {
    const field = document.querySelector(`#${this.#name} input`);
    if (field instanceof HTMLInputElement && field.value !== filter) field.value = filter;
    [this.filter, this.#pager.first, this.#hasFound] = [filter, 0, false];
    this.revision++;
  }

  /**
   * @param {string} type
   * @param {EventTarget | null} target
   */
  #onEvent(type, target) {
    const holder = target instanceof Element && target.closest(`#${this.#name}`);
    if (!holder) return;
    if (type === "input" && target instanceof HTMLInputElement) this.setFilter(target.value);
    else if (type === "input" && target instanceof HTMLSelectElement) [this.#order, this.#pager.first] = [target.value, 0];
    else if (type !== "click" || !this.#pager.turn(target)) return;
    this.revision++;
  }

  /**
   * Those that pass the filter, in the chosen order. A filter goes with the last of its rows, so that it hides no later attack.
   * @param {T[]} all
   * @returns {T[]}
   */
  select(all) {
    const key = this.#traits.orders[this.#order] ?? (() => 0);
    const tests = testsOf(this.filter, () => all.flatMap((item) => this.#traits.describe(item).customers));
    const passing = tests.length ? all.filter((item) => tests.every((test) => test(this.#traits.describe(item)))) : all;
    if (this.filter && !passing.length && (this.#hasFound || !all.length)) {
      this.setFilter("");
      return this.select(all);
    }
    this.#hasFound ||= passing.length > 0;
    const keyed = passing.map((item) => ({ item, key: key(item) }));
    return keyed.sort((a, b) => Number(a.key > b.key) - Number(a.key < b.key)).map(({ item }) => item);
  }

  /**
   * @param {T[]} selected
   * @param {number} total how many there are with no filter
   */
  page(selected, total) {
    const pager = this.#pager;
    if (pager.first >= selected.length) pager.first = 0;
    const items = pager.rows(selected);
    const range = selected.length > items.length && `${words.number(pager.first + 1)} to ${words.number(pager.first + items.length)}`;
    const place = [this.filter.trim() && `${words.number(selected.length)} found`, range].filter(Boolean).join(", ");
    return {
      items,
      place: place && el("span", { class: "quiet" }, place),
      controls: (total > SHORT || this.filter) && this.#controls(),
      buttons: pager.buttons("Previous", pager.first + items.length < selected.length && "Next"),
    };
  }

  #controls() {
    const options = Object.keys(this.#traits.orders).map((name) => el("option", name === this.#order ? { selected: "" } : {}, name));
    const field = el("input", { type: "search", value: this.filter, placeholder: "address, customer or word", autocapitalize: "off", spellcheck: "false" });
    return el("span", { class: "controls", "data-key": "controls" }, el("label", {}, "Filter ", field), el("label", {}, "Sort by ", el("select", {}, ...options)));
  }
}

/**
 * Each word must be found. An address or a prefix finds what lies inside it or around it.
 * @param {string} filter
 * @param {() => (string | null)[]} listCustomers whose names may have spaces, so the longest that fits is meant
 * @returns {((described: ReturnType<Traits<unknown>["describe"]>) => boolean)[]}
 */
function testsOf(filter, listCustomers) {
  const [, before, rest] = /^(|.*?\s)customer:\s*(.*)$/i.exec(filter.trim()) ?? [];
  if (rest !== undefined) {
    // Names that differ only in case are different customers.
    const fitting = [...new Set(listCustomers())].flatMap((own) => (own && `${rest} `.startsWith(`${own} `) ? own : []));
    const [name = rest] = fitting.sort((a, b) => b.length - a.length);
    return [({ customers }) => customers.some((own) => (own ?? "") === name), ...testsOf(before + rest.slice(name.length), listCustomers)];
  }
  return (filter.toLowerCase().match(/\S+/g) ?? []).map((word) => {
    if (!ADDRESS.test(word)) return ({ prefix, customers, text }) => [prefix, ...customers, ...text()].join(" ").toLowerCase().includes(word);
    const sought = bits(word.includes("/") ? word : `${word}/${word.includes(":") ? 128 : 32}`);
    return ({ prefix }) => {
      const own = prefix ? bits(prefix) : "none";
      return own.startsWith(sought) || sought.startsWith(own);
    };
  });
}
