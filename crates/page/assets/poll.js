// The pace of a list that is fetched again and again, and whether its last answer can still be trusted.

import { now, sleep } from "./clock.js";
import { LEASE_MS } from "./stream-clock.js";

const POLL_MS = 1000;
/** A long list is fetched less often. */
const PAUSE_FOR_A_ROW_MS = 2;

let heardAt = now().mono;

/** Call it whenever a server says anything. */
export const noteContact = () => (heardAt = now().mono);

/** Nothing is live once every server has been silent for a lease. */
export const isInContact = () => now().mono - heardAt < LEASE_MS;

/** @param {number | undefined} rows of an answer */
export const pauseAfter = (rows) => Math.max(POLL_MS, PAUSE_FOR_A_ROW_MS * (rows ?? 0));

export class Poll {
  #freshUntil = Infinity;

  /** @param {number | undefined} rows of the answer, if a server gave one */
  async rest(rows) {
    const pause = pauseAfter(rows);
    this.#freshUntil = rows === undefined ? Math.min(this.#freshUntil, now().mono + POLL_MS) : now().mono + 3 * pause;
    await sleep(pause);
  }

  get isFresh() {
    return now().mono < this.#freshUntil && isInContact();
  }
}
