// The open attacks: fetched again and again for their sizes, and begun and ended at once by verdicts.

import { now } from "./clock.js";
import { Poll } from "./poll.js";
import { peakBps } from "./totals.js";

/** A long list is fetched seldom, so the sizes of its first rows are fetched by themselves. */
const LARGEST = 200;

export class Attacks {
  /** @type {Map<string, Attack>} */
  #open = new Map();
  /** @type {Attack[] | undefined} */
  #sorted;
  /** @type {Verdict[]} those since the last request began, which its answer may lack */
  #recent = [];
  /** @type {Set<string>} the regions of which some list has had the news */
  #wasListed = new Set();
  #poll = new Poll();
  /** The servers' time less the page's. Until a server has told its time, the browser's own stands in. */
  offset = now().wall - now().mono;
  /** @type {string[] | undefined} the zones whose news the last list lacked */
  missed;
  /** @type {(region: string) => boolean} whether a region is in one of those */
  isMissed = () => false;

  /** @param {Verdict} verdict */
  onVerdict(verdict) {
    this.#recent.push(verdict);
    this.#apply(verdict);
  }

  /** @param {import("./cluster.js").Cluster} cluster */
  async poll(cluster) {
    this.#recent = [];
    const first = await fetchOpen(cluster);
    const all = first?.missed ? await completed(cluster, first) : first;
    if (all) {
      [this.missed, this.isMissed] = [all.missed, cluster.lacks(all)];
      // A hub's last word on a zone may be older than what the page has had from the other.
      const isKept = (/** @type {Attack} */ { region }) => this.isMissed(region) && this.#wasListed.has(region);
      const attacks = [...all.attacks.filter((attack) => !isKept(attack)), ...[...this.#open.values()].filter(isKept)];
      [this.#open, this.#sorted] = [new Map(attacks.map((attack) => [attack.id, attack])), undefined];
      for (const region of cluster.view?.zones?.flatMap(({ regions }) => regions) ?? []) if (!this.isMissed(region)) this.#wasListed.add(region);
      this.#recent.forEach((verdict) => this.#apply(verdict));
    }
    await this.#poll.rest(all?.attacks.length);
  }

  /** @param {import("./cluster.js").Cluster} cluster */
  async pollLargest(cluster) {
    if (this.#open.size < 2 * LARGEST) return;
    /** @type {{attacks: Attack[]} | undefined} */
    const page = await cluster.get(`/v1/attacks?open=true&sort=peak&limit=${LARGEST}`);
    for (const attack of page?.attacks ?? []) Object.assign(this.#open.get(attack.id) ?? {}, attack);
    this.#sorted = undefined;
  }

  /** Whether the sizes are live. */
  get isFresh() {
    return this.#poll.isFresh;
  }

  /** The largest first. By their peaks, so that rows do not change places under the pointer every second. */
  list() {
    return (this.#sorted ??= [...this.#open.values()].sort((a, b) => peakBps(b) - peakBps(a) || a.id.localeCompare(b.id)));
  }

  /** @param {string} id */
  get(id) {
    return this.#open.get(id);
  }

  /** @param {Verdict} verdict */
  #apply({ region, began = [], changed = [], ended = [] }) {
    for (const attack of began) {
      const rest = { region, peak_pps: attack.pps, peak_bps: attack.bps, ended_ms: null, entrance_rates: [] };
      const peak = { peak_reported_pps: attack.reported_pps ?? 0, peak_reported_bps: attack.reported_bps ?? 0 };
      if (!this.#open.has(attack.id)) this.#open.set(attack.id, { ...attack, ...rest, ...peak });
    }
    for (const change of changed) Object.assign(this.#open.get(change.id) ?? {}, change);
    for (const { id } of ended) this.#open.delete(id);
    this.#sorted = undefined;
  }
}

/**
 * Each hub may lack another zone, so those that a list lacks are asked for by themselves.
 * @param {import("./cluster.js").Cluster} cluster
 * @param {{attacks: Attack[]} & Listed} list
 * @returns {Promise<{attacks: Attack[]} & Listed>}
 */
async function completed(cluster, { attacks, missed = [] }) {
  for (const { name, regions } of cluster.view?.zones?.filter((zone) => missed.includes(zone.name)) ?? []) {
    const lists = await Promise.all(regions.map((region) => fetchOpen(cluster, `&region=${region}`)));
    if (!lists.length || lists.some((own) => !own || own.missed)) continue;
    attacks = [...attacks.filter(({ region }) => !regions.includes(region)), ...lists.flatMap((own) => own?.attacks ?? [])];
    missed = missed.filter((zone) => zone !== name);
  }
  return missed.length ? { attacks, missed } : { attacks };
}

/**
 * @param {import("./cluster.js").Cluster} cluster
 * @returns {Promise<{attacks: Attack[]} & Listed | undefined>} undefined unless every page came
 */
async function fetchOpen(cluster, filter = "") {
  const pages = [];
  for (let rest = ""; ; ) {
    /** @type {{attacks: Attack[], next: string | null} & Listed | undefined} */
    const page = await cluster.get(`/v1/attacks?open=true${filter}${rest}`);
    if (!page) return undefined;
    pages.push(page);
    if (!page.next) return { ...pages.find(({ missed }) => missed), attacks: pages.flatMap(({ attacks }) => attacks) };
    rest = `&before=${page.next}`;
  }
}
