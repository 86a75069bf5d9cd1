// The routers' names, and how many of each region's are heard.

import { now } from "./clock.js";
import { isInContact } from "./poll.js";

const NAMES_LAST_MS = 60_000;

export class Routers {
  /** @type {Record<string, Coverage>} */
  #coverage = {};
  /** @type {Map<string, Set<number>>} the routers that are not heard, in the regions that were last asked about */
  #unheard = new Map();
  /** @type {Set<string>} */
  #doubted = new Set();
  /** @type {Map<number, string | null>} */
  #names = new Map();
  /** @type {Map<string, number>} when each region's names were fetched */
  #namedAt = new Map();
  /** @type {Set<string>} the regions whose names have been used since the last poll */
  #wanted = new Set();

  /** It has only the regions for which a server answers. */
  get coverage() {
    return isInContact() ? this.#coverage : {};
  }

  /**
   * False until a server has said so.
   * @param {string} region
   * @param {number[]} vantages
   */
  areHeard(region, vantages) {
    this.#doubted.add(region);
    const unheard = this.#unheard.get(region);
    return unheard !== undefined && !vantages.some((vantage) => unheard.has(vantage));
  }

  /** @param {import("./cluster.js").Cluster} cluster */
  async pollUnheard(cluster) {
    const [regions, found] = [[...this.#doubted], new Map()];
    this.#doubted.clear();
    for (const region of regions) {
      /** @type {{vantages: Vantage[]} | undefined} */
      const page = await cluster.get(`/v1/vantages?region=${region}&trouble=true`);
      if (page) found.set(region, new Set(page.vantages.filter(({ state }) => ["silent", "late", "abstaining"].includes(state)).map(({ vantage }) => vantage)));
    }
    this.#unheard = found;
  }

  /**
   * Its number, until the region's names have come.
   * @param {string} region
   * @param {number} vantage
   */
  name(region, vantage) {
    this.#wanted.add(region);
    return this.#names.get(vantage) ?? `#${vantage}`;
  }

  /** @param {import("./cluster.js").Cluster} cluster */
  async pollNames(cluster) {
    const wanted = this.#wanted;
    this.#wanted = new Set();
    for (const region of wanted) {
      if (now().mono - (this.#namedAt.get(region) ?? -Infinity) < NAMES_LAST_MS) continue;
      /** @type {{vantages: Vantage[]} | undefined} */
      const page = await cluster.get(`/v1/vantages?region=${region}`);
      page?.vantages.forEach(({ vantage, name }) => this.#names.set(vantage, name));
      // A region that has left the cluster has no list.
      if (page || cluster.view) this.#namedAt.set(region, now().mono);
    }
  }

  /** @param {import("./cluster.js").Cluster} cluster */
  async pollCoverage(cluster) {
    /** @type {{coverage: Record<string, Coverage>} & Listed | undefined} */
    const page = await cluster.get("/v1/coverage");
    const lacks = cluster.lacks(page);
    this.#coverage = Object.fromEntries(Object.entries(page?.coverage ?? {}).filter(([region]) => !lacks(region)));
  }
}

/** @param {Coverage} coverage */
export const unheard = ({ silent, late, abstaining }) => silent + late + abstaining;
