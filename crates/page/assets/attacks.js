// The open attacks: fetched again and again for their sizes, and begun and ended at once by verdicts.

import { Poll } from "./poll.js";

export class Attacks {
  /** @type {Map<string, Attack>} */
  #open = new Map();
  /** @type {Attack[] | undefined} */
  #sorted;
  /** @type {Verdict[]} those since the last request began, which its answer may lack */
  #recent = [];
  #poll = new Poll();
  /** The servers' time less the page's. */
  offset = 0;

  /** @param {Verdict} verdict */
  onVerdict(verdict) {
    this.#recent.push(verdict);
    this.#apply(verdict);
  }

  /** @param {import("./cluster.js").Cluster} cluster */
  async poll(cluster) {
    this.#recent = [];
    const all = await fetchOpen(cluster);
    if (all) {
      [this.#open, this.#sorted] = [new Map(all.map((attack) => [attack.id, attack])), undefined];
      this.#recent.forEach((verdict) => this.#apply(verdict));
    }
    await this.#poll.rest(all?.length);
  }

  /** Whether the sizes are live. */
  get isFresh() {
    return this.#poll.isFresh;
  }

  /** The largest first. By their peaks, so that rows do not change places under the pointer every second. */
  list() {
    return (this.#sorted ??= [...this.#open.values()].sort((a, b) => b.peak_bps - a.peak_bps || a.id.localeCompare(b.id)));
  }

  /** @param {string} id */
  get(id) {
    return this.#open.get(id);
  }

  /** @param {Verdict} verdict */
  #apply({ region, began = [], changed = [], ended = [] }) {
    for (const attack of began) {
      const rest = { region, peak_pps: attack.pps, peak_bps: attack.bps, ended_ms: null, entrance_rates: [] };
      if (!this.#open.has(attack.id)) this.#open.set(attack.id, { ...attack, ...rest });
    }
    for (const change of changed) Object.assign(this.#open.get(change.id) ?? {}, change);
    for (const { id } of ended) this.#open.delete(id);
    this.#sorted = undefined;
  }
}

/**
 * @param {import("./cluster.js").Cluster} cluster
 * @returns {Promise<Attack[] | undefined>} undefined unless every page came
 */
async function fetchOpen(cluster) {
  const pages = [];
  for (let rest = ""; ; ) {
    /** @type {{attacks: Attack[], next: string | null} | undefined} */
    const page = await cluster.get(`/v1/attacks?open=true${rest}`);
    if (!page) return undefined;
    pages.push(page.attacks);
    if (!page.next) return pages.flat();
    rest = `&before=${page.next}`;
  }
}
