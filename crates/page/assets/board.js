// Merges the streams. A region keeps the highest seq seen, and reads as an unexpired status with
// that seq says, or else unknown.

const LEASE_MS = 1000;
/** A lease ends this much early, so that the draw that shows it is not late. */
export const DRAW_MS = 40;

/**
 * @typedef {object} Region
 * @property {number} seq
 * @property {boolean} alarmOpen
 * @property {Verdict} [verdict]
 * @property {Map<number, {status: RegionStatus, written: number, expires: number}>} bySource
 */

export class Board {
  /** @type {Map<string, Region>} */
  #regions = new Map();

  /** @param {Verdict} verdict */
  addVerdict(verdict) {
    const region = this.#region(verdict.region);
    if (verdict.seq < region.seq) return;
    Object.assign(region, { seq: verdict.seq, alarmOpen: verdict.status === "attack", verdict });
  }

  /**
   * @param {number} source which stream
   * @param {Statuses} statuses
   * @param {number} written by the page's clock, no later than the server wrote them
   */
  addStatuses(source, statuses, written) {
    for (const status of statuses.regions) {
      const region = this.#region(status.region);
      if ((status.seq ?? 0) > region.seq) {
        Object.assign(region, { seq: status.seq, alarmOpen: status.alarm_open === true, verdict: undefined });
      }
      const left = Math.min(LEASE_MS, (status.valid_until_ms ?? 0) - statuses.now_ms);
      region.bySource.set(source, { status, written, expires: written + left });
    }
  }

  /**
   * @param {number} now
   * @returns {Reading[]}
   */
  read(now) {
    return [...this.#regions].map(([name, { seq, alarmOpen, verdict, bySource }]) => {
      const heard = [...bySource.values()];
      const live = heard.find(({ status, expires }) => status.status !== "unknown" && (status.seq ?? 0) === seq && now + DRAW_MS < expires);
      const recent = heard.filter(({ written }) => now < written + LEASE_MS);
      const reason = recent.find(({ status }) => status.reason)?.status.reason;
      return {
        region: name,
        status: live?.status.status ?? "unknown",
        reason: live ? "" : (reason ?? (recent.length ? "no fresh status" : "no server is answering")),
        seq,
        alarmOpen: alarmOpen || (!live && heard.some(({ status }) => status.seq === null && status.alarm_open === true)),
        verdict,
      };
    });
  }

  /** @param {string} name */
  #region(name) {
    const region = this.#regions.get(name) ?? { seq: 0, alarmOpen: false, bySource: new Map() };
    this.#regions.set(name, region);
    return region;
  }
}
