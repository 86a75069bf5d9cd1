// Tells the time at the far end of one stream. `stream_clock.rs` in the client has the argument.

export const LEASE_MS = 1000;
const LEAST_DOUBT_MS = 250;
const DRIFT = 2000;
const BACKLOG_MS = 250;

/** @param {Statuses} statuses */
const isBelieved = ({ regions, now_ms }) => regions.some(({ valid_until_ms }) => (valid_until_ms ?? 0) > now_ms);

/** A time that had been reached at some moment, carried forward by the monotonic clock. */
export class Floor {
  /** @type {{time: number, mono: number} | undefined} */
  #reached;

  /** @param {number} mono */
  at(mono) {
    if (!this.#reached) return 0;
    const passed = mono - this.#reached.mono;
    return this.#reached.time + Math.ceil(passed - passed / DRIFT);
  }

  /**
   * @param {number} time
   * @param {number} mono
   */
  raise(time, mono) {
    if (time >= this.at(mono)) this.#reached = { time, mono };
  }

  /**
   * @param {number} stamp
   * @param {number} mono
   * @returns {number} how far the stamp is below it
   */
  follow(stamp, mono) {
    this.raise(stamp, mono);
    return this.at(mono) - stamp;
  }

  /**
   * Follows the page's own clock, while a server confirms that it is not ahead.
   * @param {Now} now
   * @param {Statuses} statuses
   */
  vouch({ mono, wall }, statuses) {
    if (isBelieved(statuses) && wall <= statuses.now_ms + LEAST_DOUBT_MS) this.raise(wall, mono);
  }
}

export class StreamClock {
  #asked;
  #mostDelay = 0;
  #unproven = new Floor();
  #firstStamp = Infinity;
  #floor = new Floor();
  /** @type {Floor} */
  #earlier;

  /**
   * @param {number} [asked] when the stream was requested
   * @param {StreamClock} [last] of the last stream from the same server
   */
  constructor(asked, last) {
    this.#asked = asked;
    this.#earlier = !last ? new Floor() : last.#firstStamp < Infinity ? last.#floor : last.#earlier;
  }

  /**
   * @param {number} arrived
   * @param {Statuses} statuses
   * @returns {number} how much longer this took to arrive than the promptest
   */
  observe(arrived, statuses) {
    if (this.#asked !== undefined) this.#mostDelay = arrived - this.#asked;
    this.#asked = undefined;
    if (this.#firstStamp < Infinity) return isBelieved(statuses) ? this.#floor.follow(statuses.now_ms, arrived) : 0;
    const lag = this.#unproven.follow(statuses.now_ms, arrived);
    if (isBelieved(statuses)) {
      [this.#firstStamp, this.#mostDelay] = [statuses.now_ms, this.#mostDelay + lag];
      this.#floor.raise(statuses.now_ms, arrived);
    }
    return lag;
  }

  /** @param {Now} now */
  time({ mono, wall }) {
    const floor = this.#floor.at(mono);
    return Math.min(Math.max(wall, floor), floor + Math.max(this.#mostDelay, LEAST_DOUBT_MS));
  }

  /**
   * Whether the page's own clock agrees with a lease, or its reports are newer than this stream.
   * @param {Now} now
   * @param {Floor} vouched
   * @param {"attack" | "clear"} status
   * @param {number} until
   */
  corroborates({ mono, wall }, vouched, status, until) {
    const agrees = this.#floor.at(mono) - LEASE_MS <= wall && wall < until;
    const isNewer = this.#firstStamp + BACKLOG_MS + LEASE_MS <= until;
    const mayLast = Math.min(wall, vouched.at(mono)) < until;
    return status === "attack" ? isNewer || mayLast : (agrees && this.#earlier.at(mono) < until) || (isNewer && mayLast);
  }
}
