// Why an address is under attack or is not, in its trackers' own words.

import { attackLink } from "./attack-list.js";
import { now } from "./clock.js";
import { Refusal } from "./cluster.js";
import { byId, el, table } from "./dom.js";
import * as words from "./words.js";

const POLL_MS = 2000;
const GROUPS_SHOWN = 8;
const HEADINGS = ["traffic", "now", "baseline", "limit", "of limit", "why"];
const ATTACK_HEADINGS = ["victim", "began (UTC)", "for", "when named", "shown by", "peak"];
/** The API's figure for a unit in which no ceiling is set is the largest that there is. */
const NO_LIMIT = 1e19;

byId("view-body").addEventListener("submit", (event) => {
  if (event.target !== byId("explain")) return;
  event.preventDefault();
  location.hash = explainLink(/** @type {HTMLInputElement} */ (byId("explain-address")).value.trim());
});

/** @param {string} address */
export const explainLink = (address) => `#/explain?${new URLSearchParams({ address })}`;

export class ExplainView {
  /** @type {Explanation | undefined} */
  #answer;
  #trouble = "";
  #askedAt = -Infinity;
  #address;

  /** @param {string} address */
  constructor(address) {
    this.#address = address;
    this.title = `Explain ${address || "an address"}`;
  }

  /** @param {import("./cluster.js").Cluster} cluster */
  async poll(cluster) {
    if (!this.#address || now().mono - this.#askedAt < POLL_MS) return;
    try {
      [this.#answer, this.#trouble] = [await cluster.ask(`/v1/explain?${new URLSearchParams({ address: this.#address })}`), ""];
    } catch (error) {
      [this.#answer, this.#trouble] = [undefined, error instanceof Refusal ? error.message : "No server answers."];
    }
    this.#askedAt = now().mono;
  }

  draw() {
    const input = el("input", { id: "explain-address", value: this.#address, placeholder: "203.0.113.77", autocapitalize: "off", spellcheck: "false" });
    return [
      el("form", { id: "explain", class: "actions" }, el("label", {}, "Address ", input), el("button", {}, "Explain")),
      el("p", { class: "stale", role: "alert" }, this.#trouble),
      el("div", { id: "explanation" }, ...(this.#answer ? explanation(this.#answer) : [])),
    ];
  }
}

/** @param {{pps: number, bps: number}} limit */
const either = ({ pps, bps }) => [pps < NO_LIMIT && words.rate(pps, "pps"), bps < NO_LIMIT && words.rate(bps, "bit/s")].filter(Boolean).join(" or ");

/** @param {Explanation} answer */
function explanation({ address, prefix, customer, finding, reason, floor, ceiling, expected, groups, unanswered, attacks }) {
  const place = prefix ? `It lies in ${prefix}${customer ? ` (${customer})` : ""}. ` : "";
  const limits = `A hostile shape is an attack from ${either(floor)}, and the shape of a service from ${either(ceiling)}.`;
  return [
    el("p", {}, el("strong", {}, reason)),
    el("p", { class: "quiet" }, place, !["exempt", "unlisted"].includes(finding) && limits),
    ...expected.map((row) =>
      el("p", { class: "quiet" }, `Expected by ${row.by}: ${row.traffic} on ${row.prefix}, up to ${either({ pps: row.ceiling_pps, bps: row.ceiling_bps })}, until ${words.date(row.expires_ms)} UTC.`),
    ),
    unanswered.length > 0 && el("p", { class: "advisory" }, `No answer from ${words.someOf(unanswered, GROUPS_SHOWN)}.`),
    ...groups.slice(0, GROUPS_SHOWN).map((group) => groupSection(address, group)),
    groups.length > GROUPS_SHOWN && el("p", { class: "quiet" }, `It is further from an attack in ${words.number(groups.length - GROUPS_SHOWN)} more.`),
    attacks.length > 0 && el("section", { "data-key": "attacks" }, el("h3", {}, "Its latest attacks"), table(ATTACK_HEADINGS, attacks.map(attackRow))),
  ];
}

/**
 * @param {string} address
 * @param {Explanation["groups"][number]} group
 */
function groupSection(address, { region, name, routers, silent, liars, has_baselines, traffic }) {
  const rows = traffic.map((own) => [
    own.shape + (words.victim(own) === address ? "" : ` on ${own.victim}`) + (own.with_loudest ? ", at all routers" : ""),
    words.size(own.bps, own.pps),
    words.rate(own.baseline_pps, "pps"),
    own.limit ? either(own.limit) : "none",
    own.share_of_limit !== null && `${words.number(Math.floor(100 * own.share_of_limit))}%`,
    own.reason,
  ]);
  const trust = `${liars ? `Without the loudest ${liars} of` : "With"} its ${words.count(routers, "router")}${silent ? ` (${silent} silent)` : ""}${has_baselines ? "" : ", and with no baselines yet"}.`;
  return el("section", { "data-key": name }, el("h3", {}, `In ${name} of ${region}`), el("p", { class: "quiet" }, trust), table(HEADINGS, rows));
}

/** @param {Explanation["attacks"][number]} attack */
const attackRow = (attack) => [
  attackLink(attack),
  el("time", {}, words.date(attack.began_ms)),
  attack.ended_ms === null ? "open" : words.age(attack.ended_ms - attack.began_ms, true),
  `${words.vectors(attack)}, ${words.size(attack.bps, attack.pps)}`,
  `${words.count(attack.routers, "router")} of a ${attack.basis}`,
  words.size(attack.peak_bps, attack.peak_pps),
];
