// The orders that stand, from the changes that each server's stream brings.

import { isConfirmed } from "./board.js";
import { now } from "./clock.js";
import { LEASE_MS } from "./stream-clock.js";

/** How long the streams have for their first word. */
const FIRST_WORD_MS = 3000;

export class StandingOrders {
  /** @type {Map<string, {slot: number, byId: Map<number, Order>}>} by server */
  #told = new Map();
  /** @type {{ledger: Statuses["ledger"], slot: number, orders: Order[], vouched: number} | undefined} */
  #newest;
  /** @type {Map<string | null, Order>} */
  #acknowledged = new Map();
  #opened = now().mono;

  /**
   * @param {string} server
   * @param {Statuses} statuses
   * @param {OrderChanges | undefined} changes
   */
  onUpdate(server, { ledger, regions }, changes) {
    if (changes?.whole) this.#told.set(server, { slot: changes.slot, byId: new Map() });
    const told = this.#told.get(server);
    if (!told) return;
    if (changes && changes.slot >= told.slot) {
      told.slot = changes.slot;
      for (const order of changes.standing) told.byId.set(order.id, order);
      for (const id of changes.ended) told.byId.delete(id);
    }
    // A server that is behind the other one vouches for nothing.
    const held = this.all && this.#newest?.ledger === ledger ? this.#newest : undefined;
    if (!regions.some(isConfirmed) || (held && held.slot > told.slot)) return;
    const orders = held?.slot === told.slot ? held.orders : [...told.byId.values()].sort((a, b) => a.id - b.id);
    if (orders !== held?.orders) {
      this.#acknowledged = new Map(orders.filter(({ kind }) => kind === "acknowledge").map((order) => [order.attack, order]));
    }
    this.#newest = { ledger, slot: told.slot, orders, vouched: now().mono };
  }

  /** Oldest first. Undefined while no server vouches for them. */
  get all() {
    return this.#newest && now().mono - this.#newest.vouched < LEASE_MS ? this.#newest.orders : undefined;
  }

  /** Whether they were asked for in vain. */
  get areLacking() {
    return !this.all && (this.#newest !== undefined || now().mono - this.#opened > FIRST_WORD_MS);
  }

  /** @param {string} id an attack's */
  acknowledgement(id) {
    return this.#acknowledged.get(id);
  }
}
