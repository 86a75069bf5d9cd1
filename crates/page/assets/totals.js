// Sizes as people want them: what the entrances report, added up over the regions that see one victim.

/** @typedef {{bps: number, pps: number, sureBps: number}} Total */
/** @typedef {[Attack, ...Attack[]]} Row */

/**
 * @param {Attack[]} attacks
 * @param {(attack: Attack) => number} figure
 */
const sum = (attacks, figure) => attacks.reduce((total, attack) => total + figure(attack), 0);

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

/**
 * @param {Attack[]} attacks
 * @returns {Total}
 */
export const totalPeak = (attacks) => ({
  bps: sum(attacks, peakBps),
  pps: sum(attacks, (it) => Math.max(it.peak_reported_pps ?? 0, it.peak_pps)),
  sureBps: sum(attacks, (it) => it.peak_bps),
});

/**
 * @param {Attack} one
 * @param {Attack} other
 */
const addUp = (one, other) =>
  one.region !== other.region && one.began_ms <= (other.ended_ms ?? Infinity) && other.began_ms <= (one.ended_ms ?? Infinity);

/**
 * Each row stands where its first attack did. A row's attacks are of different regions, and were all on at some moment.
 * An alarm on whole links has no row beside the attack that explains it.
 * @param {Attack[]} attacks
 */
export function rowsOf(attacks) {
  /** @type {Row[]} */
  const rows = [];
  /** @type {Map<string, Row[]>} */
  const byVictim = new Map();
  const listed = new Set(attacks.map(({ id }) => id));
  for (const attack of attacks.filter(({ explained_by }) => !listed.has(explained_by ?? ""))) {
    const own = byVictim.get(attack.victim ?? attack.id) ?? [];
    byVictim.set(attack.victim ?? attack.id, own);
    const shared = own.findLast((row) => row.every((other) => addUp(attack, other)));
    /** @type {Row} */
    const alone = [attack];
    if (shared) shared.push(attack);
    else for (const list of [rows, own]) list.push(alone);
  }
  return rows;
}

/** @param {Row} row */
export const vectorsOf = (row) => ({ vectors: [...new Set(row.flatMap(({ vectors }) => vectors))] });

/** @param {Row} row */
export const beganOf = (row) => Math.min(...row.map(({ began_ms }) => began_ms));
