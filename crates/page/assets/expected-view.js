// The traffic that operators expect, and the forms that add and remove it.

import { Refusal } from "./cluster.js";
import { el, table } from "./dom.js";
import { input, openForm } from "./form-dialog.js";
import { Poll } from "./poll.js";
import { bits, isHost } from "./prefixes.js";
import * as words from "./words.js";

/** @typedef {{prefix: string, traffic: string, ceiling_pps: number, ceiling_bps: number}} Terms */
/** @typedef {Terms & {expires_ms: number, by: string, note: string | null}} Expectation */

/** The most that the form takes. JSON would write a much larger number in a way that no server reads. */
const MOST = { mbps: 1e9, pps: 1e12 };
const USUAL_SPAN = "7 days";
const HEADINGS = ["prefix", "traffic", "ceiling", "until (UTC)", "by", "note", ""];
const SPANS = { "1 hour": 3600, "1 day": 86_400, "7 days": 7 * 86_400, "30 days": 30 * 86_400 };
/** The ceiling that any service has. */
const BLANK = { prefix: "", traffic: "", ceiling_pps: 4e5, ceiling_bps: 4e9 };
const EFFECT = "This traffic is no attack while it stays under both ceilings. Other floods on the prefix still are.";

/**
 * @param {Terms} row
 * @param {number} [leftS] how long it stands already, which the form does not shorten by itself
 */
export function expectationFields({ prefix, traffic, ceiling_pps, ceiling_bps }, leftS = 0) {
  const number = { type: "number", min: 0, step: "any", required: "" };
  const all = { ...SPANS, ...(leftS > SPANS[USUAL_SPAN] && { "as long as before": leftS }) };
  const spans = Object.entries(all).map(([name, s]) => el("option", { value: s, ...(s === Math.max(leftS, SPANS[USUAL_SPAN]) && { selected: "" }) }, name));
  return [
    input("Prefix", "prefix", { value: prefix, required: "" }),
    input("Traffic", "traffic", { value: traffic, required: "", placeholder: "udp to port 5004" }),
    input("Ceiling in Mbit/s", "mbps", { ...number, max: MOST.mbps, value: ceiling_bps / 1e6 }),
    input("Ceiling in packets a second", "pps", { ...number, max: MOST.pps, value: ceiling_pps }),
    el("label", {}, "For", el("select", { name: "for" }, ...spans)),
  ];
}

/**
 * Puts in force what those fields say.
 * @param {import("./cluster.js").Cluster} cluster
 * @param {import("./form-dialog.js").Submission} submission
 */
export async function expect(cluster, { value, by, post }) {
  const typed = value("prefix");
  const prefix = typed.includes("/") ? typed : `${typed}/${typed.includes(":") ? 128 : 32}`;
  const host = isHost(bits(prefix)) && (await cluster.get(`/v1/explain?${new URLSearchParams({ address: prefix.split("/")[0] ?? "" })}`));
  if (host?.finding === "unlisted") throw new Refusal(400, `${typed} is in no listed prefix, so none of its traffic is ever an attack.`);
  const [ceiling_pps, ceiling_bps] = [Number(value("pps")), 1e6 * Number(value("mbps"))].map(Math.round);
  const row = { prefix, traffic: value("traffic"), ceiling_pps, ceiling_bps, for_s: Number(value("for")), by, note: value("note") || undefined };
  return change(cluster, post, { add: [row] });
}

/**
 * @param {import("./cluster.js").Cluster} cluster
 * @param {import("./form-dialog.js").Submission["post"]} post
 * @param {object} body
 */
async function change(cluster, post, body) {
  const { base } = await cluster.ask("/v1/base");
  await post(`/v1/admin/expectations?${new URLSearchParams({ base })}`, body);
}

export class ExpectedView {
  title = "Expected traffic";
  /** @type {{expectations: Expectation[]} & Listed | undefined} */
  #page;
  #poll = new Poll();
  #floor;

  /** @param {Floor} floor */
  constructor(floor) {
    this.#floor = floor;
  }

  /** @param {import("./cluster.js").Cluster} cluster */
  async poll(cluster) {
    const page = await cluster.get("/v1/expectations");
    this.#page = page ?? this.#page;
    await this.#poll.rest(page?.expectations.length);
  }

  draw() {
    if (!this.#page) return [el("p", { class: "quiet" }, "Not known.")];
    const { expectations: rows, missed } = this.#page;
    const doubt = !this.#poll.isFresh ? "No server answers" : missed && words.outOfReach(missed);
    /** @param {string} action @param {string} verb @param {Expectation} row */
    const button = (action, verb, row) => el("button", { type: "button", "data-expected": action, "data-row": keyOf(row), "aria-label": `${verb} ${keyOf(row)}` }, verb);
    /** @param {Expectation} row */
    const cells = (row) => [
      el("a", { href: `#/search?${new URLSearchParams({ prefix: row.prefix })}` }, row.prefix),
      row.traffic,
      words.size(row.ceiling_bps, row.ceiling_pps),
      el("time", {}, words.date(row.expires_ms)),
      row.by,
      row.note,
      el("span", {}, button("add", "Renew", row), " ", button("remove", "Remove", row)),
    ];
    return [
      el("div", {}, doubt && el("p", { class: "advisory", role: "alert" }, `${doubt}, so this list may be out of date.`)),
      el("p", { class: "actions" }, el("span", { class: "quiet" }, rows.length ? EFFECT : "No traffic is expected."), el("button", { type: "button", "data-expected": "add" }, "Expect traffic")),
      el("div", {}, rows.length > 0 && table(HEADINGS, rows.map(cells), rows.map(keyOf))),
    ];
  }

  /**
   * @param {import("./cluster.js").Cluster} cluster
   * @param {HTMLElement} target
   */
  onClick(cluster, { dataset }) {
    const row = this.#page?.expectations.find((row) => keyOf(row) === dataset["row"]);
    if (dataset["expected"] === "add") {
      const leftS = row && Math.ceil((row.expires_ms - this.#floor.time()) / 1000);
      const fields = [...expectationFields(row ?? BLANK, leftS), input("Note", "note", { maxlength: 200, value: row?.note ?? "" })];
      openForm(cluster, { title: "Expect traffic", effect: EFFECT, verb: "Expect", fields }, (submission) => expect(cluster, submission));
    } else if (dataset["expected"] === "remove" && row) {
      const form = { title: `Stop expecting ${keyOf(row)}`, effect: "If that traffic is there, it may become an attack at once.", verb: "Remove", fields: [] };
      openForm(cluster, form, ({ post }) => change(cluster, post, { remove: [{ prefix: row.prefix, traffic: row.traffic }] }));
    }
  }
}

/** @param {Terms} row */
const keyOf = ({ prefix, traffic }) => `${traffic} on ${prefix}`;
