// What a customer sees: its report for a period, and each of its attacks.

import { now } from "./clock.js";
import { byId, el, facts, table } from "./dom.js";
import { EffectSection } from "./effect.js";
import { ProfileSection } from "./profile.js";
import { chartWidth, sizeChart } from "./size-chart.js";
import { trafficCharts } from "./traffic-chart.js";
import * as words from "./words.js";

/** @typedef {Pick<import("./cluster.js").Cluster, "ask" | "get" | "getFile">} Server */

const HOUR_MS = 3_600_000;
/** @type {[string, number][]} */
const PERIODS = [["Last hour", 1], ["Last day", 24], ["Last 7 days", 168], ["Last 30 days", 720], ["Last year", 8760]];
const MOST_ROWS = 500;
/** A report is asked for again after so many times as long as it took. */
const RESTS = 20;
const MOST_ROUTES = 4;
const GRAVEST_FIRST = ["blackhole", "divert", "flowspec"];
const HEADINGS = ["victim", "vectors", "began (UTC)", "lasted", "peak", "dropped", "what was done"];

/** @param {Record<string, string>} query @param {string} text */
const link = (query, text) => el("a", { href: `#${new URLSearchParams(query)}` }, text);
/** @param {string} id */
const regionOf = (id) => id.replace(/-\d+-\d+$/, "");
/** @param {OwnMitigation} done */
const what = ({ action, prefix, rule }) => `${action} ${prefix}${rule ? ` (${rule})` : ""}`;
/** @param {{began_ms: number, ended_ms: number | null}} attack */
const lasted = ({ began_ms, ended_ms }) => (ended_ms === null ? "still open" : words.age(ended_ms - began_ms, true));

export class PeriodView {
  /** @type {CustomerReport | undefined} */
  #report;
  /** @type {HTMLElement | SVGElement | undefined} it is long, so it is built once for each answer */
  #table;
  /** @type {TrafficSeries | undefined} */
  #traffic;
  #query;
  pauseMs = 0;

  /** @param {URLSearchParams} query */
  constructor(query) {
    this.#query = Object.fromEntries([...query].filter(([name, value]) => value && ["customer", "since", "until"].includes(name)));
  }

  get title() {
    return this.#report ? `Attacks on ${this.#report.customer}` : "Attacks";
  }

  /** @param {Server} server */
  async poll(server) {
    const began = now().mono;
    /** @type {CustomerReport} */
    const report = await server.ask(`/v1/report?${new URLSearchParams({ ...this.#query, limit: String(MOST_ROWS) })}`);
    [this.#report, this.#table] = [report, attackTable(report.attacks, (id, text) => link({ attack: id }, text))];
    const period = { customer: report.customer, since: String(report.since_ms), until: String(report.until_ms) };
    this.#traffic = (await server.get(`/v1/traffic?${new URLSearchParams(period)}`)) ?? this.#traffic;
    // Thousands of customers may leave the page open.
    this.pauseMs = Math.max(report.attacks.some(({ ended_ms }) => ended_ms === null) ? 3000 : 15_000, RESTS * (now().mono - began));
  }

  /** @param {boolean} isLive */
  draw(isLive) {
    const [report, { customer }] = [this.#report, this.#query];
    const minute = 60_000 * Math.floor(Date.now() / 60_000);
    const periods = el("p", { class: "periods" }, ...PERIODS.map(([label, hours]) => link({ ...(customer && { customer }), since: String(minute - hours * HOUR_MS) }, label)));
    if (!report) return [periods, isLive && el("p", {}, "Loading…")];
    const { attack_count: count, partly_mitigated_count: partly, discarded_bytes: dropped } = report;
    return [
      periods,
      el("div", {}, report.incomplete && el("p", { class: "advisory" }, "A part of the record cannot be read, so some attacks may be missing.")),
      facts([
        ["From", `${words.date(report.since_ms)} UTC`],
        ["To", `${words.date(report.until_ms)} UTC`],
        ["Attacks", words.number(count)],
        ["False alarms left out", report.dismissed_count > 0 && words.number(report.dismissed_count)],
        ["Under attack", count > 0 && words.age(report.under_attack_ms, true)],
        ["Largest peak", count > 0 && words.size(report.peak_reported_bps, report.peak_reported_pps)],
        ["Mitigated", count > 0 && `${words.number(report.mitigated_count)} of ${words.count(count, "attack")}${partly ? `, ${words.number(partly)} of them in part` : ""}`],
        ["Dropped by routers", count > 0 && (dropped === null ? "Not known" : `${words.rate(dropped, "B")}, known for ${words.number(report.measured_count)} of ${words.count(count, "attack")}`)],
      ]),
      el("section", { id: "all-traffic" }, ...this.#trafficParts(report)),
      el("section", { id: "report" }, count > 0 && el("h3", {}, "Attacks"), count > 0 && this.#table?.cloneNode(true)),
      el("div", {}, count > report.attacks.length && el("p", { class: "quiet" }, `These are the newest ${MOST_ROWS}. Choose a shorter period for the others.`)),
      otherRoutes(report),
    ];
  }

  /** @param {CustomerReport} report */
  #trafficParts({ attacks }) {
    return this.#traffic ? [el("h3", {}, "All traffic"), trafficCharts(this.#traffic, attacks, chartWidth(byId("view-body")))] : [];
  }
}

/** @param {OwnMitigation[]} routes */
const routeTable = (routes) =>
  table(
    ["what", "from (UTC)", "until", "by"],
    routes.map((done) => [what(done), words.date(done.since_ms), done.withdrawn_ms === null ? "in force" : words.date(done.withdrawn_ms), done.by_operator ? "operator" : "policy"]),
  );

/** @param {CustomerReport} report */
export function otherRoutes({ other_mitigation: routes = [], other_mitigation_count: count }) {
  const some = count > routes.length && el("p", { class: "quiet" }, `These are the newest ${routes.length} of ${words.number(count)}.`);
  return el("section", { id: "other-routes" }, ...(routes.length ? [el("h3", {}, "Other routes and rules"), routeTable(routes), some] : []));
}

/** @typedef {(id: string, text: string) => Element} AttackLink */

/** @param {ReportedAttack[]} attacks @param {AttackLink} linkTo */
export const attackTable = (attacks, linkTo) => table(HEADINGS, attacks.map((attack) => cells(attack, linkTo)), attacks.map(({ ids }) => String(ids[0])));

/** @param {ReportedAttack} attack @param {AttackLink} linkTo */
function cells(attack, linkTo) {
  const { ids, began_ms, mitigation, offered_bytes: offered, discarded_bytes: dropped } = attack;
  const regions = ids.length > 1 ? [...Map.groupBy(ids, regionOf)].flatMap(([region, [first = ""]]) => [" ", linkTo(first, region)]) : [];
  // Whatever is left unsaid must matter least.
  /** @param {OwnMitigation} done */
  const rank = ({ action, withdrawn_ms }) => 2 * GRAVEST_FIRST.indexOf(action) + Number(withdrawn_ms !== null);
  /** @param {OwnMitigation} done */
  const held = ({ since_ms, withdrawn_ms }) => (withdrawn_ms === null ? "in force" : `for ${words.age(withdrawn_ms - since_ms, true)}`);
  const shown = mitigation.toSorted((a, b) => rank(a) - rank(b)).slice(0, MOST_ROUTES);
  const steps = shown.map((done) => `${what(done)} after ${(Math.max(0, done.since_ms - began_ms) / 1000).toFixed(1)} s (${held(done)})`);
  const scrubbing = mitigation.some(({ action }) => action === "divert") ? ", not counting scrubbing" : "";
  if (mitigation.length > MOST_ROUTES) steps.push(`and ${mitigation.length - MOST_ROUTES} more`);
  if (attack.protection === "part") steps.push("only in part");
  if (attack.protection === "unknown") steps.push("effect not known");
  if (attack.protection === "none" && steps.length) steps.push("only after its end");
  return [
    regions.length ? el("span", {}, `${words.victim(attack)} in`, ...regions) : linkTo(ids[0] ?? "", words.victim(attack)),
    words.vectors(attack),
    el("time", {}, words.date(began_ms)),
    lasted(attack),
    words.size(attack.peak_reported_bps, attack.peak_reported_pps),
    dropped === null || offered === null ? "not known" : `${words.rate(dropped, "B")} (${words.percent(Math.min(1, dropped / (offered || 1)))})${scrubbing}`,
    steps.length ? el("ul", {}, ...steps.map((step) => el("li", {}, step))) : "nothing",
  ];
}

export class OwnAttackView {
  /** @type {(Attack & {mitigation?: OwnMitigation[] | null}) | undefined} */
  #attack;
  /** @type {Sizes | undefined} */
  #sizes;
  /** @type {ReportedAttack | undefined} its row in the report, if other regions have recorded the flood too */
  #flood;
  #floodDue = 0;
  #profile = new ProfileSection();
  #effect = new EffectSection();
  #id;

  /** @param {string} id */
  constructor(id) {
    this.#id = id;
  }

  get title() {
    return this.#attack ? `${words.vectors(this.#flood ?? this.#attack)} on ${words.victim(this.#attack)}` : "Attack";
  }

  get pauseMs() {
    return (this.#flood ?? this.#attack)?.ended_ms === null ? 2000 : 15_000;
  }

  /** @param {Server} server */
  async poll(server) {
    const id = encodeURIComponent(this.#id);
    /** @type {Attack & {mitigation?: OwnMitigation[] | null}} */
    const attack = await server.ask(`/v1/attacks/${id}`);
    // That is an operator's answer, who has a fuller view.
    if (attack.mitigation === undefined) return location.replace(`./#/attack/${id}`);
    this.#attack = attack;
    for (const { evidence } of [this.#effect, this.#profile]) evidence.poll(server, attack);
    this.#sizes = (await server.get(`/v1/attacks/${id}/sizes`)) ?? this.#sizes;
    if (now().mono >= this.#floodDue) await this.#findFlood(server, attack);
  }

  /** @param {Server} server @param {Attack} attack */
  async #findFlood(server, attack) {
    const [began, { began_ms, ended_ms }] = [now().mono, this.#flood ?? attack];
    /** @type {CustomerReport | undefined} */
    const report = await server.get(`/v1/report?${new URLSearchParams({ since: String(began_ms), ...(ended_ms !== null && { until: String(ended_ms) }) })}`);
    if (report) this.#flood = report.attacks.find(({ ids }) => ids.length > 1 && ids.includes(attack.id));
    this.#floodDue = now().mono + RESTS * (now().mono - began);
  }

  /** @param {Server} server */
  downloadSamples(server) {
    return this.#profile.download(server, this.#id);
  }

  /** @param {boolean} isLive */
  draw(isLive) {
    const [attack, all] = [this.#attack, el("p", { class: "periods" }, link({}, "All attacks"))];
    if (!attack) return [all, isLive && el("p", {}, "Loading…")];
    const [{ ended_ms, mitigation }, flood] = [attack, this.#flood];
    const routes = flood?.mitigation ?? mitigation;
    const none = el("p", { class: "quiet" }, routes ? "No route or rule has been announced for it." : "Not known just now.");
    const others = flood?.ids.filter((id) => id !== attack.id).flatMap((id) => [link({ attack: id }, id), " "]);
    return [
      all,
      facts([
        ["Began", `${words.date((flood ?? attack).began_ms)} UTC`],
        ["Lasted", lasted(flood ?? attack)],
        ["Peak in all regions", flood && `up to ${words.size(flood.peak_reported_bps, flood.peak_reported_pps)}`],
        [`Now in ${attack.region}`, ended_ms === null && (isLive ? words.size(attack.reported_bps ?? attack.bps, attack.reported_pps ?? attack.pps) : "?")],
        [`Peak in ${attack.region}`, words.size(attack.peak_reported_bps || attack.peak_bps, attack.peak_reported_pps || attack.peak_pps)],
        ["False alarm", attack.dismissed && "An operator has found that this was no attack"],
        ["Region", attack.region],
        ["Id", attack.id],
        ["Same flood as", others && el("span", {}, ...others)],
      ]),
      el("div", {}, flood && el("p", { class: "quiet" }, `The charts, drops and packets are those of ${attack.region} alone.`)),
      el("div", { class: "pair" }, ...this.#charts(mitigation?.map(({ since_ms }) => since_ms) ?? [], ended_ms)),
      el("section", { id: "done" }, el("h3", {}, "What was done"), routes?.length ? routeTable(routes) : none),
      this.#effect.draw(attack, isLive),
      this.#profile.draw(attack, isLive),
    ];
  }

  /** @param {number[]} marks @param {number | null} ended_ms */
  #charts(marks, ended_ms) {
    const { bits, pps } = this.#effect.series(this.#sizes, ended_ms);
    const width = chartWidth(byId("view-body"));
    return [bits && sizeChart(bits, "bps", marks, width), pps && sizeChart(pps, "pps", marks, width)];
  }
}
