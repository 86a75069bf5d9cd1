// The open attacks: fetched again and again for their sizes, and begun and ended at once by verdicts.

import { now, sleep } from "./clock.js";
import { byId, el, show, table } from "./dom.js";
import * as words from "./words.js";

const POLL_MS = 1000;
/** A long list is fetched less often. */
const PAUSE_FOR_AN_ATTACK_MS = 2;
const NAMES_LAST_MS = 60_000;
const ROWS = 100;
const ENTRANCES = 3;

export class Attacks {
  /** @type {Map<string, Attack>} */
  #open = new Map();
  /** @type {Verdict[]} those since the last request began, which its answer may lack */
  #recent = [];
  #freshUntil = Infinity;
  /** The servers' time less the page's. */
  offset = 0;
  /** @type {Map<number, string | null>} */
  #names = new Map();
  /** @type {Map<string, number>} when each region's names were fetched */
  #namedAt = new Map();

  /** @param {Verdict} verdict */
  onVerdict(verdict) {
    this.#recent.push(verdict);
    this.#apply(verdict);
  }

  /** @param {import("./cluster.js").Cluster} cluster */
  async poll(cluster) {
    this.#recent = [];
    /** @type {{attacks: Attack[]} | undefined} */
    const page = await cluster.get("/v1/attacks?open=true");
    const pause = Math.max(POLL_MS, PAUSE_FOR_AN_ATTACK_MS * (page?.attacks.length ?? 0));
    if (page) {
      this.#open = new Map(page.attacks.map((attack) => [attack.id, attack]));
      this.#recent.forEach((verdict) => this.#apply(verdict));
    }
    this.#freshUntil = page ? now().mono + 3 * pause : Math.min(this.#freshUntil, now().mono + POLL_MS);
    await sleep(pause);
  }

  /** @param {import("./cluster.js").Cluster} cluster */
  async pollNames(cluster) {
    for (const region of new Set([...this.#open.values()].map(({ region }) => region))) {
      if (now().mono - (this.#namedAt.get(region) ?? -Infinity) < NAMES_LAST_MS) continue;
      /** @type {{vantages: Vantage[]} | undefined} */
      const page = await cluster.get(`/v1/vantages?region=${region}`);
      page?.vantages.forEach(({ vantage, name }) => this.#names.set(vantage, name));
      if (page) this.#namedAt.set(region, now().mono);
    }
  }

  /** Whether the sizes are live. */
  get isFresh() {
    return now().mono < this.#freshUntil;
  }

  /** The largest first. */
  list() {
    return [...this.#open.values()].sort((a, b) => b.bps - a.bps);
  }

  /** @param {string} selected a region, or none for all */
  show(selected) {
    const open = this.list().filter(({ region }) => !selected || region === selected);
    const title = `${words.count(open.length, "open attack")}${selected && ` in ${selected}`}`;
    const stale = !this.isFresh && el("span", { class: "stale" }, "No server gives the list, so it may be out of date.");
    byId("attacks").hidden = !open.length && !stale;
    show(byId("attacks-title"), open.length ? title : "Open attacks", open.length > ROWS && `, the largest ${ROWS}`, stale);
    const headings = ["victim", "customer", "vectors", "now", "peak", "for", "region", "entrances"];
    show(byId("attacks-table"), open.length > 0 && table(headings, open.slice(0, ROWS).map((attack) => this.#row(attack))));
  }

  /** @param {Attack} attack */
  #row(attack) {
    const names = attack.entrances.map((vantage) => this.#names.get(vantage) ?? `#${vantage}`);
    return [
      el("b", { title: attack.id }, words.victim(attack)),
      attack.customer,
      words.vectors(attack),
      !this.isFresh ? "?" : !attack.pps ? "not seen" : `${words.rate(attack.bps, "bit/s")}, ${words.rate(attack.pps, "pps")}`,
      words.rate(attack.peak_bps, "bit/s"),
      words.age(now().mono + this.offset - attack.began_ms),
      el("a", { href: `#${attack.region}` }, attack.region),
      el("span", { title: names.join(", ") }, words.someOf(names, ENTRANCES, attack.routers)),
    ];
  }

  /** @param {Verdict} verdict */
  #apply({ region, began = [], changed = [], ended = [] }) {
    for (const attack of began) {
      if (!this.#open.has(attack.id)) this.#open.set(attack.id, { ...attack, region, peak_bps: attack.bps });
    }
    for (const change of changed) Object.assign(this.#open.get(change.id) ?? {}, change);
    for (const { id } of ended) this.#open.delete(id);
  }
}
