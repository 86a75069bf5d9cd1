// One attack: what a post-mortem asks, and the orders that can be given about it.

import { regionLinks, sizeNow, upTo } from "./attack-list.js";
import { now } from "./clock.js";
import { Refusal } from "./cluster.js";
import { byId, el, facts, table } from "./dom.js";
import { EffectSection } from "./effect.js";
import { explainLink } from "./explain-view.js";
import { diversionTable } from "./mitigation-view.js";
import { newestReports } from "./mitigation.js";
import { orderButton } from "./order.js";
import { Poll, pauseAfter } from "./poll.js";
import { ProfileSection } from "./profile.js";
import { RemarksSection, addNote, dismiss } from "./remarks.js";
import { chartWidth, sizeChart } from "./size-chart.js";
import { beganOf, periodOf, rowsOf, totalPeak, vectorsOf } from "./totals.js";
import { customerLink } from "./traffic-view.js";
import * as words from "./words.js";

/** A server that has restarted lacks the earlier sizes, so several are asked. */
const SERVERS_FOR_SIZES = 3;
const UNVOUCHED = "No server can vouch for this attack just now. Trying again.";
const BASES = { guard: "the victim's guard", cell: "a cell", links: "a cell's whole links" };

export class AttackView {
  /** @type {Attack | undefined} */
  #attack;
  /** @type {Attack[] | undefined} the same flood in other regions. Unset while that is not known. */
  #elsewhere;
  #searchAt = 0;
  /** @type {DiversionPage | undefined} */
  #done;
  /** @type {Sizes | undefined} */
  #sizes;
  #profile = new ProfileSection();
  #effect = new EffectSection();
  #remarks = new RemarksSection();
  #error = "";
  #poll = new Poll();
  #floor;
  #id;

  /**
   * @param {Floor} floor
   * @param {string} id
   */
  constructor(floor, id) {
    this.#floor = floor;
    this.#id = id;
  }

  get title() {
    return this.#attack ? `${words.vectors(vectorsOf([this.#attack, ...(this.#elsewhere ?? [])]))} on ${words.victim(this.#attack)}` : `Attack ${this.#id}`;
  }

  /** @param {import("./cluster.js").Cluster} cluster */
  async poll(cluster) {
    const id = encodeURIComponent(this.#id);
    try {
      // One server may have missed the reports of a controller that is down.
      const controllers = this.#floor.mitigation.page?.controllers.length ?? 0;
      /** @type {[Attack, DiversionPage | undefined]} */
      const [attack, done] = await Promise.all([
        cluster.ask(`/v1/attacks/${id}`),
        newestReports(cluster, `attack=${id}`, controllers),
      ]);
      if (!done) throw new Error("no server has answered");
      if (now().mono >= this.#searchAt) await this.#searchElsewhere(cluster, attack);
      [this.#attack, this.#done] = [attack, done];
      this.#error = "";
    } catch (error) {
      const isAbsent = error instanceof Refusal && [400, 404].includes(error.status);
      this.#error = isAbsent ? `There is no attack ${this.#id}.` : UNVOUCHED;
    }
    /** @param {Sizes} sizes */
    const known = ({ pps, step_ms }) => pps.filter((size) => size !== null).length * step_ms;
    /** @param {Sizes} sizes */
    const keepIfFuller = (sizes) => (this.#sizes = !this.#sizes || known(sizes) >= known(this.#sizes) ? sizes : this.#sizes);
    // No poll waits for a server that is out of reach.
    if (!this.#error) cluster.getEach(`/v1/attacks/${id}/sizes`, SERVERS_FOR_SIZES, keepIfFuller);
    if (!this.#error && this.#attack?.victim) for (const { evidence } of [this.#effect, this.#profile]) evidence.poll(cluster, this.#attack);
    if (!this.#error && this.#attack) this.#remarks.poll(cluster, [this.#attack, ...(this.#elsewhere ?? [])]);
    await this.#poll.rest(this.#error ? undefined : 1);
  }

  /**
   * Finds the other attacks of its row on the wall and in a search.
   * @param {import("./cluster.js").Cluster} cluster
   * @param {Attack} attack
   */
  async #searchElsewhere(cluster, attack) {
    const { id, victim } = attack;
    const query = new URLSearchParams({ prefix: victim ?? "", limit: "1000", ...periodOf([attack, ...(this.#elsewhere ?? [])]) });
    const found = [];
    for (let hasMore = victim !== null; hasMore; ) {
      /** @type {{attacks: Attack[], next: string | null} | undefined} */
      const page = await cluster.get(`/v1/attacks?${query}`);
      if (!page) return;
      found.push(...page.attacks);
      query.set("before", page.next ?? "");
      hasMore = Boolean(page.next);
    }
    this.#elsewhere = rowsOf([attack, ...found.filter((other) => other.victim === victim && other.id !== id)])[0]?.slice(1);
    // The parts that it has found may overlap further ones.
    const { since, until = null } = periodOf([attack, ...(this.#elsewhere ?? [])]);
    this.#searchAt = now().mono + (since === query.get("since") && until === query.get("until") ? pauseAfter(found.length) : 0);
  }

  /**
   * @param {import("./cluster.js").Cluster} cluster
   * @param {HTMLElement} target
   */
  onClick(cluster, { id, dataset }) {
    if (id === "download-samples") this.#profile.download(cluster, this.#id);
    if (!this.#attack || !this.#done) return;
    if (dataset["remark"] === "note") addNote(cluster, this.#attack);
    if (dataset["remark"] === "dismiss") dismiss(cluster, this.#floor, this.#attack);
  }

  get #isLive() {
    return !this.#error && this.#poll.isFresh;
  }

  draw() {
    const error = !this.#isLive && el("p", { class: "advisory", role: "alert" }, this.#error || UNVOUCHED);
    const [attack, done] = [this.#attack, this.#done];
    if (!attack || !done) return [error || "Loading…"];
    const rows = [...done.diversions, ...done.waiting];
    const flood = attack.ended_ms === null ? { ...attack, extent: this.#floor.mitigation.extent(attack) } : undefined;
    const isKnown = this.#isLive && done.controllers.length > 0 && (!done.missed || rows.length > 0);
    const doubt = el("p", { class: "quiet" }, "Not known.", this.#isLive && (done.missed ? ` ${words.outOfReach(done.missed)}.` : " No controller has reported."));
    const mitigation = !isKnown ? doubt : rows.length > 0 && diversionTable(this.#floor, rows, flood, attack.customer);
    return [
      el("div", {}, error),
      this.#actions(attack, done),
      this.#facts(attack),
      el("div", {}, Boolean(this.#elsewhere?.length) && el("p", { class: "quiet" }, `The charts and entrances are those of ${attack.region} alone.`)),
      el("div", { class: "pair" }, ...this.#charts(attack, done)),
      el("section", { id: "mitigation-now" }, mitigation && el("h3", {}, "Mitigation now"), mitigation),
      // Their heights change by themselves, so they come after the buttons that release a route.
      this.#remarks.draw(),
      this.#effect.draw(attack, this.#isLive),
      this.#profile.draw(attack, this.#isLive),
      el(
        "div",
        { class: "pair" },
        el("section", { id: "timeline" }, el("h3", {}, "What was done"), table(["time (UTC)", "what", "by"], timeline(attack, done))),
        el("section", { id: "entrances" }, el("h3", {}, "Entrances"), ...this.#entrances(attack)),
      ),
    ];
  }

  /**
   * @param {Attack} attack
   * @param {DiversionPage} done
   */
  #actions(attack, { diversions, waiting, orders }) {
    const isOpen = attack.ended_ms === null;
    const acknowledged = orders.findLast(({ kind }) => kind === "acknowledge");
    // A release of the victim leaves a wider route that others want too. A host may be diverted as its /24, and a carpet in pieces.
    const routes = [...diversions, ...waiting.filter(({ state }) => state !== "refused")].map(({ prefix }) => prefix);
    const [widest] = routes.concat((routes.length > 0 && attack.victim) || []).sort((a, b) => words.length(a) - words.length(b));
    const isProposed = waiting.some(({ state, attacks }) => state === "proposed" && attacks.includes(attack.id));
    /** @type {(OrderKind | false)[]} */
    const kinds = isOpen ? [!acknowledged && "acknowledge", isProposed && "confirm", "divert", "blackhole"] : [];
    return el(
      "p",
      { class: "actions" },
      el("span", { class: `badge ${isOpen ? "attack" : "clear"}`, "data-key": "state" }, !isOpen ? "✓ ended" : this.#isLive ? "▲ open" : "▲ open when last heard"),
      acknowledged && el("span", { "data-key": "acknowledged" }, `Acknowledged by ${acknowledged.by}`),
      ...kinds.map((kind) => kind && el("span", { "data-key": kind }, orderButton(kind, attack))),
      widest && el("span", { "data-key": "release" }, orderButton("release", { id: attack.id, victim: widest, meant: attack.victim })),
      attack.victim && el("a", { "data-key": "explain", href: explainLink(attack.victim.split("/")[0] ?? "") }, "Explain"),
      ...this.#remarks.buttons(attack),
    );
  }

  /** @param {Attack} attack once it has ended, only its chart may have what was reported */
  #peak(attack) {
    const { bps, pps, sureBps } = totalPeak([attack]);
    /** @param {(number | null)[]} sizes */
    const highest = (sizes = []) => Math.max(0, ...sizes.map((size) => size ?? 0));
    return { sureBps, bps: Math.max(bps, highest(this.#sizes?.reported_bps)), pps: Math.max(pps, highest(this.#sizes?.reported_pps)) };
  }

  /** @param {Attack} attack */
  #facts(attack) {
    const { id, region, victim, customer } = attack;
    /** @param {Record<string, string>} query @param {string} text */
    const search = (query, text) => el("a", { href: `#/search?${new URLSearchParams(query)}`, title: "Search for its other attacks" }, text);
    const others = this.#elsewhere ?? [];
    const peak = this.#peak(attack);
    const total = totalPeak([{ ...attack, peak_reported_bps: peak.bps, peak_reported_pps: peak.pps }, ...others]);
    /** @type {import("./totals.js").Row} */
    const parts = [attack, ...others];
    const [first, ...rest] = parts.filter((part) => part.ended_ms === null);
    const [began_ms, ended_ms] = [beganOf(parts), first ? null : Math.max(...parts.map((part) => part.ended_ms ?? 0))];
    const source_ports = [...new Set(parts.flatMap((part) => part.source_ports))];
    // Until the other regions are known, a figure is only this one's.
    const scope = this.#elsewhere ? "" : ` in ${region}`;
    return facts([
      ["Victim", victim ? search({ prefix: victim }, victim) : "None: whole links show the flood"],
      ["Same flood as", attack.explained_by && el("a", { href: `#/attack/${attack.explained_by}` }, `${attack.explained_by}, which names its victim`)],
      ["Customer", customerLink(customer, ended_ms === null ? undefined : began_ms)],
      ["Report", customer && el("a", { href: `report#${new URLSearchParams({ customer })}` }, "For this customer")],
      ["Began", `${words.date(began_ms)} UTC`],
      ["Ended", ended_ms !== null && `${words.date(ended_ms)} UTC`],
      [ended_ms === null ? "Open for" : "Lasted", words.age((ended_ms ?? this.#floor.time()) - began_ms, true)],
      [`Now${scope}`, first && victim && (this.#isLive ? unbroken(sizeNow(this.#floor, [first, ...rest])) : "?")],
      [`Peak${scope}`, victim && unbroken(upTo(parts) + words.bothSizes(total))],
      [`Peak in ${region}`, others.length > 0 && unbroken(words.bothSizes(peak))],
      ["Vectors", words.vectors(vectorsOf(parts))],
      ["Source ports", source_ports.join(", ") || "No reflector's"],
      ["Confirmed by", `${BASES[attack.basis]}${attack.slow ? ", from cached flows: the times are coarse" : ""}`],
      ["Region", el("a", { href: `#${region}` }, region)],
      ["Also attacked in", others.length > 0 && regionLinks(others)],
      ["Id", id],
    ]);
  }

  /**
   * @param {Attack} attack
   * @param {DiversionPage} done
   */
  #charts(attack, { diversions, past }) {
    const sizes = this.#sizes;
    if (!attack.victim || !sizes) return [];
    const { bits, pps } = this.#effect.series(sizes, attack.ended_ms);
    if (!bits) {
      const why = attack.ended_ms === null ? "The chart starts in a moment." : "No server in reach holds this attack's chart. Its times and peak are kept for good.";
      return [el("p", { class: "quiet" }, why)];
    }
    const marks = [...diversions, ...past].flatMap(({ since_ms }) => since_ms ?? []);
    const width = chartWidth(byId("view-body"));
    return [sizeChart(bits, "bps", marks, width), pps && sizeChart(pps, "pps", marks, width)];
  }

  /** @param {Attack} attack */
  #entrances({ region, entrances, entrance_rates, routers, ended_ms }) {
    const peaks = this.#sizes?.entrances ?? [];
    /** @param {Entrance[]} rates @param {number} wanted */
    const size = (rates, wanted) => rates.filter(({ vantage }) => vantage === wanted).map(({ bps, pps }) => words.size(bps, pps))[0];
    const vantages = [...new Set([...peaks.map(({ vantage }) => vantage), ...entrances])];
    /** @param {number} vantage */
    const latest = (vantage) => (this.#isLive ? (size(entrance_rates, vantage) ?? (!this.#floor.routers.areHeard(region, [vantage]) && "?")) : "?");
    const columns = ended_ms === null ? 3 : 2;
    const rows = vantages.map((vantage) => [this.#floor.routers.name(region, vantage), size(peaks, vantage), latest(vantage)].slice(0, columns));
    const more = routers > rows.length && el("p", { class: "quiet" }, `${words.count(routers, "router")} saw it at once. Only the loudest are listed.`);
    return [rows.length > 0 && table(["router", "its peak", "now"].slice(0, columns), rows), more];
  }
}

/** @param {string} size whose line may break only between its figures */
const unbroken = (size) => el("div", {}, ...size.split(/(?<=,) | (?=\()/).flatMap((figure) => [el("span", {}, figure), " "]));

/**
 * @param {Attack} attack
 * @param {DiversionPage} done
 */
function timeline({ began_ms, ended_ms }, { diversions, past, orders }) {
  /** @type {[number | null, string, string | null][]} */
  const events = [[began_ms, "The flood began", null], [ended_ms, "The flood was last seen", null]];
  for (const order of orders.filter(({ kind }) => kind !== "note")) events.push([order.given_ms, words.order(order), order.by]);
  for (const { action, prefix, rule, output, controller, by, reason, since_ms, withdrawn_ms } of [...past, ...diversions]) {
    const what = `${action} ${prefix}${rule ? ` (${rule})` : ""}`;
    events.push([since_ms, `Sent to ${output} by ${controller}: ${what}`, by ?? "policy"]);
    events.push([withdrawn_ms, `Withdrawn from ${output} by ${controller}: ${what}${reason ? `; ${reason}` : ""}`, null]);
  }
  const dated = events.flatMap(([at, what, by]) => (at === null ? [] : { at, what, by }));
  return dated.sort((a, b) => a.at - b.at).map(({ at, what, by }) => [el("time", {}, words.date(at, true)), what, by]);
}
