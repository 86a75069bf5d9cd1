// What the controllers have done and what people have ordered, by attack.

import { Poll } from "./poll.js";

/** @param {Diversion} diversion */
export const isInForce = ({ state }) => ["announced", "held", "withdrawing"].includes(state);

export class Mitigation {
  /** @type {DiversionPage | undefined} */
  page;
  /** @type {Map<string, Diversion[]>} */
  #byAttack = new Map();
  /** @type {Map<string, Diversion[]>} what people ordered, which names no attack, by its prefix's bits */
  #ordered = new Map();
  /** @type {Map<string | null, Order>} */
  #acknowledged = new Map();
  /** @type {Map<string, Diversion[]>} answers of `of`, until the next page */
  #known = new Map();
  #poll = new Poll();

  /** @param {import("./cluster.js").Cluster} cluster */
  async poll(cluster) {
    /** @type {DiversionPage | undefined} */
    const page = await cluster.get("/v1/diversions");
    if (page) {
      const all = [...page.diversions, ...page.waiting];
      [this.page, this.#byAttack, this.#known] = [page, new Map(), new Map()];
      for (const done of all) for (const id of done.attacks) this.#byAttack.set(id, [...(this.#byAttack.get(id) ?? []), done]);
      this.#ordered = Map.groupBy(all.filter(({ by }) => by), ({ prefix }) => bits(prefix));
      this.#acknowledged = new Map(page.orders.filter(({ kind }) => kind === "acknowledge").map((order) => [order.attack, order]));
    }
    await this.#poll.rest(page && page.diversions.length + page.waiting.length);
  }

  get isFresh() {
    return this.#poll.isFresh;
  }

  /** The order by which no policy acts now. */
  get pause() {
    return this.page?.orders.findLast(({ kind }) => kind === "pause");
  }

  /**
   * What is in force for an open attack, or waits.
   * @param {Attack} attack
   */
  of({ id, victim }) {
    let found = this.#known.get(id);
    if (!found) {
      const address = victim && this.#ordered.size ? bits(victim) : "";
      const around = [...address].flatMap((_, length) => this.#ordered.get(address.slice(0, length + 1)) ?? []);
      this.#known.set(id, (found = [...new Set([...(this.#byAttack.get(id) ?? []), ...around])]));
    }
    return found;
  }

  /** @param {Attack} attack */
  needsConfirming(attack) {
    return this.of(attack).some(({ state }) => state === "proposed");
  }

  /** @param {Attack} attack */
  acknowledgement({ id }) {
    return this.#acknowledged.get(id);
  }

  /** @param {Diversion} diversion */
  isControllerDown({ controller }) {
    return this.page?.controllers.some(({ name, up }) => name === controller && !up) ?? false;
  }
}

/**
 * A prefix's family and then its bits, so that it starts as each prefix around it does.
 * @param {string} prefix as the servers write it
 */
export function bits(prefix) {
  const [address = "", length] = prefix.split("/");
  /** @param {string} part */
  const group = (part) =>
    part.includes(".")
      ? part.split(".").map((byte) => Number(byte).toString(2).padStart(8, "0")).join("")
      : part && parseInt(part, 16).toString(2).padStart(16, "0");
  const [head = "", tail = ""] = address.split("::").map((half) => half.split(":").map(group).join(""));
  return (address.includes(":") ? "6" : "4") + (head.padEnd(128 - tail.length, "0") + tail).slice(0, Number(length));
}
