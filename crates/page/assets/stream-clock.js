// Tells the time at the far end of one stream. `stream_clock.rs` in the client has the argument.

export const LEASE_MS = 1000;
const LEAST_DOUBT_MS = 250;
const DRIFT = 2000;

export class StreamClock {
  #asked;
  #firstAnswerTook = 0;
  #firstStamp = Infinity;
  /** @type {{written: number, arrived: number} | undefined} */
  #promptest;

  /** @param {number} [asked] when the stream was requested */
  constructor(asked) {
    this.#asked = asked;
  }

  /**
   * @param {number} arrived
   * @param {Statuses} statuses
   * @returns {number} how much longer this took to arrive than the promptest
   */
  observe(arrived, { regions, now_ms: written }) {
    if (this.#asked !== undefined) this.#firstAnswerTook = arrived - this.#asked;
    this.#asked = undefined;
    if (!regions.some(({ valid_until_ms }) => (valid_until_ms ?? 0) > written)) return 0;
    if (!this.#promptest) this.#firstStamp = written;
    const floor = this.#floor(arrived);
    if (written >= floor) this.#promptest = { written, arrived };
    return Math.max(0, floor - written);
  }

  /** @param {Now} now */
  time({ mono, wall }) {
    const floor = this.#floor(mono);
    return Math.min(Math.max(wall, floor), floor + Math.max(this.#firstAnswerTook, LEAST_DOUBT_MS));
  }

  /**
   * Whether the page's own clock agrees with a lease, or its reports are newer than this stream.
   * @param {Now} now
   * @param {number} until
   */
  corroborates({ mono, wall }, until) {
    return (this.#floor(mono) - LEASE_MS <= wall && wall < until) || this.#firstStamp + LEASE_MS <= until;
  }

  /** @param {number} mono */
  #floor(mono) {
    if (!this.#promptest) return 0;
    const passed = mono - this.#promptest.arrived;
    return this.#promptest.written + Math.ceil(passed - passed / DRIFT);
  }
}
