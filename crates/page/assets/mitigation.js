// What the controllers have done and what people have ordered, by attack.

import { Poll } from "./poll.js";
import { bits, isCovered, isHost } from "./prefixes.js";
import { StandingOrders } from "./standing-orders.js";

/** An attack's protection takes a tenth of the bytes of a route's row. */
const VERDICTS_IN_A_ROW = 10;

/** @typedef {{id?: string, region?: string, victim: string | null, vectors?: string[]}} Flood an unconfirmed one has no id */

/** @param {Diversion} diversion */
export const isInForce = ({ state }) => ["announced", "held", "withdrawing"].includes(state);

/** @param {Diversion} diversion one that no longer reads as announced, since its session is down, though a router may hold it */
export const isInDoubt = ({ state, taken_ms }) => state === "sending" && typeof taken_ms === "number";

/** @param {Diversion} diversion a wide one whose narrower routes did not fit, so that a customer's own may beat it */
export const isPartial = ({ reason }) => Boolean(reason?.startsWith("partly diverted"));

/** @param {Diversion} diversion */
const isRoute = ({ action }) => action !== "flowspec";

/**
 * Whether it is listed beside a flood. How much of that it stops is for the servers to say.
 * @param {Diversion} done
 * @param {{id?: string, vectors?: string[]}} flood one that its prefix overlaps
 */
export const serves = (done, { id = "", vectors = [] }) =>
  isRoute(done) || done.attacks.includes(id) || vectors.some((vector) => done.matches?.includes(vector) || done.merged_for?.includes(vector));

/**
 * Each controller's newest report. A server that was away has missed the last ones of a controller that has since died.
 * @param {import("./cluster.js").Cluster} cluster
 * @param {string} query
 * @param {number} controllers how many there are known to be
 */
export async function newestReports(cluster, query, controllers) {
  /** @param {DiversionPage} page */
  const isWhole = (page) => page.controllers.length >= controllers && page.controllers.every(({ up }) => up);
  const pages = await cluster.getAllUnless(`/v1/diversions?${query}`, isWhole);
  const [first] = pages;
  if (!first || pages.length === 1) return first;
  const heard = pages.flatMap((page) => page.controllers.map((controller) => ({ page, controller })));
  heard.sort(({ controller: a }, { controller: b }) => Number(!a.out_of_reach) - Number(!b.out_of_reach));
  heard.sort(({ controller: a }, { controller: b }) => a.name.localeCompare(b.name) || Number(a.has_order ?? false) - Number(b.has_order ?? false) || Number(a.up) - Number(b.up) || a.heard_ms - b.heard_ms);
  const newest = [...new Map(heard.map((own) => [own.controller.name, own])).values()];
  /** @param {"diversions" | "waiting" | "past"} list */
  const rows = (list) => newest.flatMap(({ page, controller }) => page[list].filter((done) => done.controller === controller.name));
  const missed = first.missed?.filter((zone) => pages.every((page) => page.missed?.includes(zone)));
  /** @param {DiversionPage} own */
  const share = (own) => newest.filter(({ page }) => page === own).length;
  const { protection } = pages.reduce((best, page) => (share(page) > share(best) ? page : best));
  return { ...first, protection, missed: missed?.length ? missed : undefined, controllers: newest.map(({ controller }) => controller), diversions: rows("diversions"), waiting: rows("waiting"), past: rows("past") };
}

export class Mitigation {
  /** @type {DiversionPage | undefined} without its orders, which need a quorum */
  page;
  standing = new StandingOrders();
  /** @type {Map<string, Diversion[]>} */
  #byAttack = new Map();
  /** @type {Map<string, Diversion[]>} what outputs have taken, and what people ordered, by their prefixes' bits */
  #byPrefix = new Map();
  /** @type {Map<string, Diversion[]>} answers of `of`, until the next page */
  #known = new Map();
  /** A server that lists fewer controllers may have missed the reports of one that is down, so the others are asked too. */
  #controllers = Infinity;
  /** @type {(region: string) => boolean} */
  #isMissed = () => false;
  #poll = new Poll();

  /** @param {import("./cluster.js").Cluster} cluster */
  async poll(cluster) {
    const knowsServers = cluster.view !== undefined;
    const page = await newestReports(cluster, "orders=false&protection=true", this.#controllers);
    if (page) {
      const all = [...page.diversions, ...page.waiting];
      [this.page, this.#byAttack, this.#known] = [page, new Map(), new Map()];
      for (const done of all) for (const id of done.attacks) this.#byAttack.set(id, [...(this.#byAttack.get(id) ?? []), done]);
      this.#byPrefix = Map.groupBy(all.filter((done) => isInForce(done) || isInDoubt(done) || !done.attacks.length), ({ prefix }) => bits(prefix));
      this.#isMissed = cluster.lacks(page);
      if (knowsServers) this.#controllers = Math.max(1, page.controllers.length);
    }
    await this.#poll.rest(page && page.diversions.length + page.waiting.length + Object.keys(page.protection ?? {}).length / VERDICTS_IN_A_ROW);
  }

  get isFresh() {
    return this.#poll.isFresh;
  }

  /** Whether a route that is not listed is known not to be out. A controller that is not heard withdraws nothing. */
  get isKnown() {
    return this.isFresh && Boolean(this.page?.controllers.length);
  }

  /**
   * As `isKnown`, for one region. A zone that is out of reach goes on mitigating.
   * @param {string} region
   */
  isKnownIn(region) {
    return this.isKnown && !this.#isMissed(region);
  }

  /** Those that stand, oldest first. Undefined while no server vouches for them. */
  get orders() {
    return this.standing.all;
  }

  /** Whether they were asked for in vain. */
  get lacksOrders() {
    return this.standing.areLacking;
  }

  /** The order by which no policy acts now. */
  get pause() {
    return this.orders?.findLast(({ kind }) => kind === "pause");
  }

  /**
   * What is in force for a flood, or waits. A route serves every flood in its prefix, whatever it was sent for.
   * @param {Flood} flood
   */
  of(flood) {
    const { id = "", victim } = flood;
    let found = this.#known.get(`${id} ${victim}`);
    if (!found) {
      const net = victim && this.#byPrefix.size ? bits(victim) : "";
      const around = [...net].map((_, length) => net.slice(0, length + 1));
      const inside = net && !isHost(net) ? [...this.#byPrefix.keys()].filter((own) => own.startsWith(net)) : [];
      const routes = [...around, ...inside].flatMap((own) => this.#byPrefix.get(own) ?? []).filter((done) => serves(done, flood));
      this.#known.set(`${id} ${victim}`, (found = [...new Set([...(this.#byAttack.get(id) ?? []), ...routes])]));
    }
    return found;
  }

  /**
   * How much of a flood is stopped. An unconfirmed one is no attack to the servers, so only its routes count.
   * @param {Flood} flood
   * @returns {Protection}
   */
  extent(flood) {
    const { id, victim } = flood;
    // An attack that is newer than the last answer has no verdict yet.
    if (id) return this.page?.protection?.[id] ?? (this.of(flood).some(isInForce) ? "unknown" : "none");
    const routes = this.of(flood).filter((done) => isRoute(done) && isInForce(done));
    if (!victim || !routes.length) return "none";
    return isCovered(bits(victim), routes.map(({ prefix }) => bits(prefix))) ? "whole" : "part";
  }

  /** @param {string} id an attack's */
  proposals(id) {
    return this.#byAttack.get(id)?.filter(({ state }) => state === "proposed") ?? [];
  }

  /** @param {Attack} attack */
  acknowledgement({ id }) {
    return this.standing.acknowledgement(id);
  }

  /** @param {Diversion} diversion */
  isControllerDown({ controller }) {
    return this.page?.controllers.some(({ name, up }) => name === controller && !up) ?? false;
  }
}
