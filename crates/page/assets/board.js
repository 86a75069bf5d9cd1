// Merges the streams. A region keeps the highest seq seen, and reads as an unexpired status with that seq
// says, or else unknown. The client's `board.rs` follows the same rules, and its `cases.json` holds both to them.

import { Floor, LEASE_MS, StreamClock } from "./stream-clock.js";

const CLOCKS_DISAGREE = "this clock and the servers' disagree: waiting for newer reports";

/** @typedef {{seq: number, epoch: number | null, alarmOpen: boolean, said: Map<string, RegionStatus>}} Region */
/** @typedef {{clock: StreamClock, next?: StreamClock, heard: number, scope: string[], hasQuorum: boolean}} Stream */
/** @typedef {{region: string, seq: number, epoch: number | null}} Seen */

/** @param {RegionStatus} status */
export const isConfirmed = ({ seq, alarm_open }) => seq !== null || alarm_open === false;

/**
 * By the answer to a `GET /v1/regions` that began after `seen` was.
 * @param {Seen} seen
 * @param {Statuses} answer
 */
export function isDisproved({ region, seq, epoch }, answer) {
  const status = answer.regions.find((status) => status.region === region && isConfirmed(status));
  return status !== undefined && ((status.seq ?? 0) < seq || (status.seq === seq && status.epoch !== epoch));
}

/**
 * @param {string[]} part
 * @param {string[]} whole
 */
const isWithin = (part, whole) => part.every((ledger) => whole.includes(ledger));

export class Board {
  /** @type {string[]} the ledgers within which each seq counts: one, or those of all zones once a hub has been heard */
  #scope = [];
  /** @type {Map<string, Region>} */
  #regions = new Map();
  /** @type {Map<string, Stream>} */
  #streams = new Map();
  #vouched = new Floor();
  /** Rises whenever a region starts over, so that what was fetched before can be dropped. */
  restores = 0;

  /**
   * @param {string} server
   * @param {number} asked
   */
  onConnected(server, asked) {
    const stream = this.#stream(server);
    stream.next = new StreamClock(asked, stream.clock);
  }

  /**
   * @param {Now} now
   * @param {string} server
   * @param {Statuses} statuses
   * @returns {number} how far the stream has fallen behind
   */
  onStatuses(now, server, statuses) {
    const { mono } = now;
    this.#vouched.vouch(now, statuses);
    const stream = this.#stream(server);
    const hasQuorum = statuses.regions.some(isConfirmed);
    const { ledger, zone_ledgers = [] } = statuses;
    const isHub = Boolean(ledger) && zone_ledgers.length > 0;
    const scope = isHub ? zone_ledgers : ledger ? [ledger] : [];
    Object.assign(stream, { clock: stream.next ?? stream.clock, next: undefined, heard: mono, scope, hasQuorum });
    // A ledger with a quorum takes the place of one without. Two with a quorum must not take turns.
    const standing = [...this.#streams.values()].filter((other) => other.hasQuorum && mono - other.heard < LEASE_MS);
    const isOpposed = standing.some((other) => isWithin(other.scope, this.#scope) && !isWithin(other.scope, scope));
    if (hasQuorum && !isOpposed && !isWithin(scope, this.#scope)) {
      if (!isWithin(this.#scope, scope)) [...this.#regions.keys()].forEach((name) => this.forget(name));
      this.#scope = scope;
    }
    // One zone cannot speak for the others, whose regions read unknown while no hub is heard.
    /** @param {Stream} other */
    const counts = (other) => mono - other.heard < 2 * LEASE_MS || (!isHub && other.scope.length > 1);
    for (const { said } of this.#regions.values()) {
      for (const other of said.keys()) if (other === server || !counts(this.#stream(other))) said.delete(other);
    }
    for (const status of this.follows(server) ? statuses.regions : []) {
      const region = this.#region(status.region);
      const { seq, epoch, alarm_open } = status;
      if ((seq ?? 0) > region.seq) Object.assign(region, { seq, epoch, alarmOpen: alarm_open === true });
      const until = Math.min(status.valid_until_ms ?? 0, statuses.now_ms + LEASE_MS);
      region.said.set(server, { ...status, valid_until_ms: until > statuses.now_ms ? until : null });
    }
    return stream.clock.observe(mono, statuses);
  }

  /** @param {string} server */
  follows(server) {
    return this.#scope.length === 0 || isWithin(this.#stream(server).scope, this.#scope);
  }

  /**
   * @param {Verdict} verdict
   * @returns {boolean} whether it is news
   */
  onVerdict({ region: name, seq, epoch, status }) {
    const region = this.#region(name);
    const isNews = seq > region.seq;
    if (isNews) Object.assign(region, { seq, epoch, alarmOpen: status === "attack" });
    return isNews;
  }

  /** @returns {Seen[]} */
  seen() {
    return [...this.#regions].filter(([, { seq }]) => seq > 0).map(([region, { seq, epoch }]) => ({ region, seq, epoch }));
  }

  /** @param {string} name */
  forget(name) {
    this.#regions.delete(name);
    this.restores++;
  }

  /**
   * @param {Now} now
   * @returns {Reading[]} without the regions that the servers have dropped
   */
  read(now) {
    return this.#listed().map(([name, region]) => {
      const words = [...region.said.keys()].map((server) => this.#judge(now, region, server));
      const status = words.find((word) => word === "attack" || word === "clear") ?? "unknown";
      const current = [...region.said].filter(([server]) => now.mono - this.#stream(server).heard < LEASE_MS).map(([, said]) => said);
      const floods = current.flatMap(({ unconfirmed }) => unconfirmed ?? []).sort((a, b) => b.vantages - a.vantages || b.bps - a.bps);
      return {
        region: name,
        status,
        reason: status !== "unknown" ? "" : words.includes("doubted") ? CLOCKS_DISAGREE : whyUnknown(region.seq, current),
        calmAsOf: status !== "unknown" ? 0 : Math.max(0, ...current.map((said) => ((said.seq ?? 0) === region.seq && said.calm_as_of_ms) || 0)),
        seq: region.seq,
        alarmOpen: region.alarmOpen || (status === "unknown" && current.some((said) => (said.seq ?? 0) === region.seq && said.alarm_open)),
        unconfirmed: floods.filter(({ victim }, index) => floods.findIndex((flood) => flood.victim === victim) === index),
      };
    });
  }

  /**
   * Which of two followed servers to trade for a third, if either.
   * @param {Now} now
   * @param {string[]} servers
   */
  dispensable(now, servers) {
    const holders = this.#listed().map(([, region]) => servers.map((server) => ["attack", "clear"].includes(this.#judge(now, region, server))));
    /** @param {number} k */
    const isWanted = (k) => holders.some((held) => !held[0] && !held[1]) || !holders.some((held) => held[k]);
    return servers[[1, 0].find((k) => isWanted(k) && holders.every((held) => !held[k] || held[1 - k])) ?? -1];
  }

  /**
   * @param {Now} now
   * @param {Region} region
   * @param {string} server
   * @returns {Status | "doubted"}
   */
  #judge(now, region, server) {
    const [said, { clock }] = [region.said.get(server), this.#stream(server)];
    if (!said?.valid_until_ms || (said.seq ?? 0) !== region.seq || clock.time(now) >= said.valid_until_ms) return "unknown";
    return said.status !== "unknown" && !clock.corroborates(now, this.#vouched, said.status, said.valid_until_ms) ? "doubted" : said.status;
  }

  #listed() {
    return [...this.#regions].filter(([, { said }]) => said.size > 0);
  }

  /** @param {string} name */
  #region(name) {
    const region = this.#regions.get(name) ?? { seq: 0, epoch: null, alarmOpen: false, said: new Map() };
    this.#regions.set(name, region);
    return region;
  }

  /** @param {string} server */
  #stream(server) {
    /** @type {Stream} */
    const stream = this.#streams.get(server) ?? { clock: new StreamClock(), heard: -Infinity, scope: [], hasQuorum: false };
    this.#streams.set(server, stream);
    return stream;
  }
}

/**
 * @param {number} seq
 * @param {RegionStatus[]} current
 */
function whyUnknown(seq, current) {
  /** @param {RegionStatus} said */
  const rank = (said) => 2 * Number((said.seq ?? 0) === seq) + Number(said.reason !== null);
  const [best] = current.toSorted((a, b) => rank(b) - rank(a) || (b.seq ?? 0) - (a.seq ?? 0));
  if (!best) return "no server is answering";
  return best.reason ?? ((best.seq ?? 0) < seq ? "waiting for the latest verdict's status" : "the lease ran out");
}
