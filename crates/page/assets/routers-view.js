// Every router that is not heard or keeps contradicting its cell, by name.

import { attackLink } from "./attack-list.js";
import { Refusal } from "./cluster.js";
import { el, table } from "./dom.js";
import { Poll } from "./poll.js";
import { unheard } from "./routers.js";
import * as words from "./words.js";

/** Of two equal routers, each shows a flood's sure size. */
const TIMES_SURE = 2;
const TROUBLES = /** @type {const} */ ([
  ["silent", "Silent", "No report comes."],
  ["late", "Late", "Their reports come too late to count."],
  ["abstaining", "Abstaining, or sending no samples", "Their exports cannot show that there is no flood."],
  ["suspect", "Suspect", "They keep showing a flood that their cell does not. Their word still counts."],
  ["maintenance", "In maintenance", "An operator has taken them out of service."],
]);

export class RoutersView {
  /** @type {Vantage[] | undefined} */
  #vantages;
  /** @type {string[] | undefined} */
  #missed;
  #poll = new Poll();
  /** What was drawn last. A list of thousands is drawn again only when it changes. */
  #drawn = "";
  #answer = "";
  #isAbsent = false;
  #floor;
  #region;

  /**
   * @param {Floor} floor
   * @param {string | null} region none for all
   */
  constructor(floor, region) {
    this.#floor = floor;
    this.#region = region;
    this.title = region ? `Routers in ${region}` : "Routers";
  }

  /** @param {import("./cluster.js").Cluster} cluster */
  async poll(cluster) {
    const query = new URLSearchParams({ trouble: "true", unconfirmed: "true", ...(this.#region && { region: this.#region }) });
    /** @type {{vantages: Vantage[]} & Listed | undefined} */
    const page = await cluster.ask(`/v1/vantages?${query}`).catch((error) => {
      this.#isAbsent = error instanceof Refusal && [400, 404].includes(error.status);
    });
    if (page) {
      const lacks = cluster.lacks(page);
      [this.#vantages, this.#missed] = [page.vantages.filter(({ region }) => !lacks(region)), page.missed];
      [this.#answer, this.#isAbsent] = [JSON.stringify([this.#vantages, this.#missed]), false];
    }
    await this.#poll.rest(page && page.vantages.length / 4);
  }

  draw() {
    const regions = Object.entries(this.#floor.routers.coverage).filter(([name]) => !this.#region || name === this.#region);
    const loud = loudest(this.#floor, this.#region);
    const state = JSON.stringify([regions, loud, this.#poll.isFresh, this.#isAbsent]) + this.#answer;
    if (state === this.#drawn) return undefined;
    this.#drawn = state;
    if (this.#isAbsent) return [el("p", { class: "advisory", role: "alert" }, `There is no region ${this.#region}.`)];
    const roster = regions.reduce((sum, [, { roster }]) => sum + roster, 0);
    const heard = regions.reduce((sum, [, counts]) => sum - unheard(counts) - counts.maintenance, roster);
    const rows = regions
      .filter(([, counts]) => TROUBLES.some(([trouble]) => counts[trouble]))
      .map(([name, counts]) => [
        el("a", { href: `#/routers?region=${name}` }, name),
        words.number(counts.roster),
        ...TROUBLES.map(([trouble]) => counts[trouble] > 0 && words.number(counts[trouble])),
      ]);
    return [
      el("div", {}, !this.#poll.isFresh && el("p", { class: "advisory" }, "No server gives the list, so it may be out of date.")),
      el("div", {}, this.#missed && el("p", { class: "advisory" }, `${words.outOfReach(this.#missed)}, so the state of its routers is not known.`)),
      el("p", {}, roster > 0 && `${words.number(heard)} of ${words.count(roster, "router")} are heard.`),
      el("div", { class: "narrow" }, rows.length > 0 && table(["region", "routers", ...TROUBLES.map(([trouble]) => trouble)], rows)),
      ...TROUBLES.map((trouble) => names(trouble, this.#vantages ?? [])),
      loud.length > 0 && loudSection(loud),
      claimants(this.#vantages ?? []),
    ];
  }
}

/**
 * @param {(typeof TROUBLES)[number]} trouble
 * @param {Vantage[]} all
 */
function names([trouble, title, meaning], all) {
  const vantages = all.filter(({ state, suspect }) => (trouble === "suspect" ? suspect : state === trouble));
  const cells = [...Map.groupBy(vantages, ({ region, cell }) => (region === cell ? cell : `${region}, cell ${cell}`))];
  /** @param {Vantage} router */
  const item = ({ vantage, name, agent, exporter, reason, maintenance_until_ms: until }) => {
    const details = [name && `#${vantage}`, agent ?? exporter, until ? `until ${words.date(until)}` : reason?.replaceAll(/[-_]/g, " ")];
    return el("li", {}, `${name ?? `#${vantage}`} `, el("span", { class: "quiet" }, details.filter(Boolean).join(", ")));
  };
  const lists = cells.flatMap(([cell, own]) => [el("h4", {}, cell), el("ul", { class: "names" }, ...own.map(item))]);
  const heading = el("h3", {}, `${title} (${words.number(vantages.length)}) `, el("span", { class: "quiet" }, meaning));
  return vantages.length > 0 && el("section", { id: `routers-${trouble}`, "data-key": trouble }, heading, ...lists);
}

/**
 * Each router that shows more of an open flood than is sure, with the largest such attack.
 * @param {Floor} floor
 * @param {string | null} only a region
 * @returns {{name: string, id: string, victim: string | null}[]}
 */
function loudest({ attacks, routers }, only) {
  const open = attacks.list().filter(({ region }) => !only || region === only);
  const claims = open.flatMap(({ id, region, victim, bps, entrance_rates }) =>
    entrance_rates.filter((own) => own.bps > TIMES_SURE * bps).map(({ vantage }) => ({ name: routers.name(region, vantage), id, victim })),
  );
  return [...Map.groupBy(claims, ({ name }) => name).values()].flatMap((own) => own.slice(0, 1));
}

/** @param {ReturnType<typeof loudest>} claims */
function loudSection(claims) {
  const meaning = el("span", { class: "quiet" }, "Each alone shows far more of a flood than the others confirm. It is the main entrance, or faulty.");
  const items = claims.map((claim) => el("li", {}, `${claim.name} `, attackLink(claim)));
  return el("section", { id: "routers-loud", "data-key": "loud" }, el("h3", {}, `Loudest (${words.number(claims.length)}) `, meaning), el("ul", { class: "names" }, ...items));
}

/** @param {Vantage[]} all */
function claimants(all) {
  const routers = all.filter(({ unconfirmed }) => unconfirmed > 0).sort((a, b) => b.unconfirmed - a.unconfirmed);
  /** @param {Vantage} router */
  const item = ({ vantage, name, unconfirmed }) =>
    el("li", {}, `${name ?? `#${vantage}`} `, el("a", { href: `#/unconfirmed?vantage=${vantage}` }, words.count(unconfirmed, "flood")));
  const meaning = el("span", { class: "quiet" }, "In the last 24 hours they have shown floods that too few others did.");
  const heading = el("h3", {}, `With unconfirmed floods (${words.number(routers.length)}) `, meaning);
  const list = el("ul", { class: "names" }, ...routers.map(item));
  return routers.length > 0 && el("section", { id: "routers-unconfirmed", "data-key": "unconfirmed" }, heading, list);
}
