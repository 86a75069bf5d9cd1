// Figures and floods as people read them.

const TICK_MS = 50;
const SIGNS = { attack: "▲", clear: "✓", unknown: "?" };
const DONE = { divert: "diverted", blackhole: "blackholed", flowspec: "filtered" };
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

/** @param {number} share */
export const percent = (share) => `${(100 * share).toFixed(share > 0 && share < 0.095 ? 1 : 0)}%`;

/**
 * @param {string[]} items
 * @param {number} most
 */
export function someOf(items, most, total = items.length) {
  const shown = items.slice(0, most);
  return shown.join(", ") + (total > shown.length ? ` +${number(total - shown.length)}` : "");
}

/**
 * @param {number} bps
 * @param {number} pps
 */
export const size = (bps, pps) => `${rate(bps, "bit/s")}, ${rate(pps, "pps")}`;

/** @param {import("./totals.js").Total} total whose sure size is told if it is a quarter lower or more */
const sure = ({ bps, sureBps }) => (bps > 0 && sureBps <= 0.75 * bps ? ` (${rate(sureBps, "bit/s")} sure)` : "");

/** @param {import("./totals.js").Total} total */
export const bits = (total) => rate(total.bps, "bit/s") + sure(total);

/** @param {import("./totals.js").Total} total */
export const bothSizes = (total) => `${bits(total)}, ${rate(total.pps, "pps")}`;

/** @param {string[]} zones */
export const outOfReach = (zones) => `Zone ${zones.join(", ")} is out of reach`;

/** @param {Unwatched} gap */
export function unwatched({ region, cells, from_ms, until_ms }) {
  const until = until_ms === null ? "now" : date(until_ms);
  const names = cells.length ? `${cells.length === 1 ? "Cell" : "Cells"} ${someOf(cells, 3)}` : "A former cell";
  return `${names} of ${region}, from ${date(from_ms)} until ${until}`;
}

/** @param {number} ms */
export function age(ms, withSeconds = false) {
  const s = Math.max(0, Math.floor(ms / 1000));
  const [hours, minutes] = [Math.floor(s / 3600), Math.floor(s / 60) % 60];
  const parts = [hours && `${hours} h`, minutes && `${minutes} min`, (s < 60 || (withSeconds && !hours)) && `${s % 60} s`];
  return parts.filter(Boolean).join(" ");
}

/** @param {number} ms Unix time, which is shown in UTC */
export const date = (ms, withMs = false) => new Date(ms).toISOString().slice(0, withMs ? 23 : 19).replace("T", " ");

/** @param {Verdict} verdict */
export const time = ({ epoch }) => date(epoch * TICK_MS, true).slice(5, -1);

/** @param {string} prefix */
export const length = (prefix) => Number(prefix.split("/")[1]);

/** @param {Diversion} diversion which the API also calls refused if a person's order holds it back */
export function mitigation({ action, state, reason }) {
  return state === "announced" ? DONE[action] : `${action} ${overruled({ state, reason }) || state}`;
}

/** What a person's order has done to a route that a policy asks for. @param {Pick<Diversion, "state" | "reason">} diversion */
export const overruled = ({ state, reason }) => state === "refused" && reason?.match(/^(released|paused|dismissed) by /)?.[1];

/** @param {Order} order */
export function order({ kind, prefix, only, rule, attack, note }) {
  const what = kind === "acknowledge" ? "Acknowledged" : kind === "confirm" ? "Confirmed" : kind === "dismiss" ? "Dismissed as a false alarm" : `Ordered: ${kind}`;
  return `${what}${prefix && !attack ? ` ${prefix}` : ""}${only ? `, only ${only}` : ""}${rule ? `, ${rule}` : ""}${note ? ` (“${note}”)` : ""}`;
}
