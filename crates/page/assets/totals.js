// Sizes as people want them: what the entrances report, added up over the regions that see one victim.

/** @typedef {{bps: number, pps: number, sureBps: number}} Total */
/** @typedef {[Attack, ...Attack[]]} Row */

/**
 * What has passed both an entrance and its victim's guard counts once.
 * @param {Attack[]} attacks
 * @param {(attack: Attack) => number} figure
 */
function sum(attacks, figure) {
  /** @param {Attack[]} some */
  const plain = (some) => some.reduce((total, attack) => total + figure(attack), 0);
  if (attacks.every(({ basis }) => basis !== "guard")) return plain(attacks);
  /** @param {Attack[]} own */
  const once = (own) => Math.max(...[true, false].map((isGuard) => plain(own.filter(({ basis }) => (basis === "guard") === isGuard))));
  return [...Map.groupBy(attacks, ({ victim, id }) => victim ?? id).values()].reduce((total, own) => total + once(own), 0);
}

/**
 * @param {Attack[]} attacks
 * @returns {Total}
 */
export const totalNow = (attacks) => ({
  bps: sum(attacks, (it) => it.reported_bps ?? it.bps),
  pps: sum(attacks, (it) => it.reported_pps ?? it.pps),
  sureBps: sum(attacks, (it) => it.bps),
});

/** @param {Attack} attack */
export const peakBps = (attack) => Math.max(attack.peak_reported_bps ?? 0, attack.peak_bps);

/** @param {Attack} attack */
const endOf = ({ ended_ms }) => ended_ms ?? Infinity;

/**
 * The largest sum of the peaks of those parts of one flood that were on at the same time.
 * @param {Attack[]} parts
 * @returns {Total}
 */
export function totalPeak(parts) {
  const peak = { bps: 0, pps: 0, sureBps: 0 };
  /** @type {Attack[]} */
  let on = [];
  for (const part of parts.toSorted((a, b) => a.began_ms - b.began_ms)) {
    on = [...on.filter((other) => other.region !== part.region && part.began_ms <= endOf(other)), part];
    peak.bps = Math.max(peak.bps, sum(on, peakBps));
    peak.pps = Math.max(peak.pps, sum(on, (it) => Math.max(it.peak_reported_pps ?? 0, it.peak_pps)));
    peak.sureBps = Math.max(peak.sureBps, sum(on, (it) => it.peak_bps));
  }
  return peak;
}

/**
 * Each row is one flood, as in a report: the attacks on one victim that overlap in time with one of its attacks in another
 * region. Rows and their attacks stay in the given order. An alarm on whole links has no row beside the attack that explains it.
 * @param {Attack[]} attacks
 */
export function rowsOf(attacks) {
  const listed = new Set(attacks.map(({ id }) => id));
  const shown = attacks.filter(({ explained_by }) => !listed.has(explained_by ?? ""));
  /** @type {Map<Attack, Map<string, number>>} each attack's flood, as when that ends in each of its regions */
  const floods = new Map();
  for (const own of Map.groupBy(shown, ({ victim, id }) => victim ?? id).values()) {
    /** @type {Map<string, number>} */
    let ends = new Map();
    for (const attack of own.sort((a, b) => a.began_ms - b.began_ms)) {
      if (![...ends].some(([region, end]) => region !== attack.region && attack.began_ms <= end)) ends = new Map();
      floods.set(attack, ends.set(attack.region, Math.max(ends.get(attack.region) ?? 0, endOf(attack))));
    }
  }
  return /** @type {Row[]} */ ([...Map.groupBy(shown, (attack) => floods.get(attack)).values()]);
}

/** @param {Row} row */
export const vectorsOf = (row) => ({ vectors: [...new Set(row.flatMap(({ vectors }) => vectors))] });

/** @param {Row} row */
export const beganOf = (row) => Math.min(...row.map(({ began_ms }) => began_ms));

/**
 * The parameters of a search for its time.
 * @param {Row} row
 * @returns {{since: string, until?: string}}
 */
export function periodOf(row) {
  const until = Math.max(...row.map(endOf));
  return { since: String(beganOf(row)), ...(until < Infinity && { until: String(until) }) };
}
