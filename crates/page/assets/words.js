// Figures and floods as people read them.

const TICK_MS = 50;
const SIGNS = { attack: "▲", clear: "✓", unknown: "?" };
const PLAIN_VECTORS = ["other", "fragment", "volume", "reflection", "chargen", "portmap", "memcached", "ubiquiti"];

/** @param {Status} status */
export const label = (status) => `${SIGNS[status]} ${status}`;

/**
 * Nobody is shown a bare clear beside an unconfirmed flood.
 * @param {Reading} reading
 * @returns {Status | "unconfirmed"}
 */
export const look = ({ status, unconfirmed }) => (status === "clear" && unconfirmed.length ? "unconfirmed" : status);

/** @param {Reading} reading */
export const state = (reading) => (look(reading) === "unconfirmed" ? "⚠ unconfirmed" : label(reading.status));

/** @param {number} count */
export const number = (count) => count.toLocaleString("en");

/**
 * @param {number} count
 * @param {string} thing
 */
export const count = (count, thing) => `${number(count)} ${thing}${count === 1 ? "" : "s"}`;

/** @param {{victim: string | null}} flood a host is shown without its length */
export const victim = ({ victim }) => victim?.replace(victim.includes(":") ? /\/128$/ : /\/32$/, "") ?? "whole links";

/** @param {{vectors: string[]}} flood */
export const vectors = ({ vectors }) => vectors.map((name) => (PLAIN_VECTORS.includes(name) ? name : name.toUpperCase())).join(" + ") || "flood";

/**
 * @param {number} rate
 * @param {string} unit
 */
export function rate(rate, unit) {
  const power = Math.min(4, Math.max(0, Math.floor(Math.log10(rate) / 3)));
  return `${Number((rate / 1000 ** power).toPrecision(3))} ${["", "k", "M", "G", "T"][power]}${unit}`;
}

/**
 * @param {string[]} items
 * @param {number} most
 */
export function someOf(items, most, total = items.length) {
  const shown = items.slice(0, most);
  return shown.join(", ") + (total > shown.length ? ` +${number(total - shown.length)}` : "");
}

/** @param {number} ms */
export function age(ms) {
  const s = Math.max(0, Math.floor(ms / 1000));
  return s < 60 ? `${s} s` : s < 3600 ? `${Math.floor(s / 60)} min` : `${Math.floor(s / 3600)} h ${Math.floor(s / 60) % 60} min`;
}

/** @param {Verdict} verdict */
export const time = ({ epoch }) => new Date(epoch * TICK_MS).toISOString().slice(5, -2).replace("T", " ");
