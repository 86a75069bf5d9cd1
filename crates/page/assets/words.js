// Figures and evidence as people read them.

const TICK_MS = 50;
const SIGNS = { attack: "▲", clear: "✓", unknown: "?" };
/** @type {Record<string, string>} */
const KINDS = { udp: "UDP", syn: "SYN", amplification: "Amplification", carpet: "Carpet", volume: "Volume" };

/** @param {Status} status */
export const label = (status) => `${SIGNS[status]} ${status}`;

/** @param {number} count */
export const number = (count) => count.toLocaleString("en");

/** @param {Evidence} evidence */
export const kind = ({ kind }) => (kind ? (KINDS[kind] ?? kind) : "");

/**
 * @param {number} rate
 * @param {string} unit
 */
export function rate(rate, unit) {
  const power = Math.min(4, Math.max(0, Math.floor(Math.log10(rate) / 3)));
  return `${Number((rate / 1000 ** power).toPrecision(3))} ${["", "k", "M", "G", "T"][power]}${unit}`;
}

/**
 * @param {Evidence} evidence
 * @param {number} most
 */
export function targets({ targets }, most) {
  return targets.slice(0, most).join(", ") + (targets.length > most ? ` +${targets.length - most}` : "");
}

/** @param {Verdict} verdict */
export const time = ({ epoch }) => new Date(epoch * TICK_MS).toISOString().slice(5, -2).replace("T", " ");
