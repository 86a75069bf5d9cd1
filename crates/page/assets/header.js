// What every view shows at its top: the regions' statuses, the servers, and what is wrong with mitigation.

import { now } from "./clock.js";
import { byId, el, show } from "./dom.js";
import { isInContact } from "./poll.js";
import * as words from "./words.js";

/** While a region is unknown the page keeps trading one stream for another, which is no fault. */
const TRADE_MS = 2000;
const UNEVEN_SHOWN = 3;
let bothLiveAt = -Infinity;

/**
 * @param {Reading[]} readings
 * @param {string} [view] its title, unless it is the wall
 */
export function showSummary(readings, view) {
  const counts = /** @type {const} */ (["attack", "unknown", "unconfirmed", "clear"])
    .map((status) => ({ status, count: readings.filter((reading) => words.look(reading) === status).length }))
    .filter(({ count }) => count > 0);
  // "3 attack" would read as a count of attacks.
  const texts = counts.map(({ status, count }) => (status === "attack" ? `${words.count(count, "region")} under attack` : `${count} ${status}`));
  const summary = counts.map(({ status }, k) => el("span", { class: `badge ${status}` }, texts[k]));
  show(byId("summary"), ...summary, !counts.length && "Connecting…");
  document.title = `${texts[0] ? `${texts[0]} · ` : ""}${view ? `${view} · ` : ""}Floodwatch`;
}

/**
 * @param {ClusterView | undefined} view
 * @param {(string | undefined)[]} followed
 */
export function showCluster(view, followed) {
  if (view) show(byId("cluster"), view.cluster);
  const members = view?.servers.filter(({ member }) => member) ?? [];
  const unready = members.length > 0 && 2 * members.filter(({ reachable }) => reachable).length <= members.length ? "no quorum" : "catching up";
  const chips = view?.servers.map(({ name, member, reachable, ready }) => {
    const [sign, state] = !isInContact() ? ["?", "not known"] : !reachable ? ["✕", "unreachable"] : !ready ? ["…", view.zones ? "catching up" : unready] : ["●", "up"];
    const title = `${name}: ${state}${member ? ", ledger member" : ""}${followed.includes(name) ? ", followed by this page" : ""}`;
    return el("li", { class: state === "up" ? "up" : "down", title }, `${sign} ${name}`, state !== "up" && ` ${state}`);
  });
  if (followed.length > 1 || view?.servers.length === 1) bothLiveAt = now().mono;
  const warning = followed.length && isInContact() ? now().mono - bothLiveAt > TRADE_MS && "One live stream" : "No live stream";
  show(byId("servers"), warning && el("li", { class: "down" }, warning), ...(chips ?? []));
}

/** @param {Order} order one that stands in only some zones */
function unevenly(order) {
  const zones = order.missed?.join(", ");
  return `${words.order(order)} ${order.ended_by ? `has ended only in zone ${zones}.` : `does not stand in zone ${zones}.`}`;
}

/**
 * @param {Floor} floor
 * @param {ClusterView | undefined} view
 */
export function showAlerts({ mitigation }, view) {
  const { page, pause, orders, isFresh, isKnown, lacksOrders } = mitigation;
  const troubles = page?.controllers.flatMap(({ name, up, out_of_reach, heard_ms, trouble, outputs }) => {
    if (out_of_reach) return `What controller ${name} has done since ${words.date(heard_ms)} UTC is not known.`;
    if (!up) return `Controller ${name} is down since ${words.date(heard_ms)} UTC. It sends and withdraws nothing.`;
    const failing = outputs.map((output) =>
      output.error ? `${output.name} fails: ${output.error}` : output.queued > 0 && `${output.name} is full, and ${words.number(output.queued)} wait`,
    );
    return [trouble, ...failing].flatMap((text) => (text ? `Controller ${name}: ${text}` : []));
  });
  const proposed = new Set(page?.waiting.filter(({ state }) => state === "proposed").map(({ prefix }) => prefix));
  const uneven = orders?.filter(({ missed }) => missed?.length) ?? [];
  const alerts = [
    ...(view?.zones ?? []).map(({ name, trouble }) => trouble && `The attacks and routes of zone ${name} are as last known: ${trouble}.`),
    ...uneven.slice(-UNEVEN_SHOWN).map(unevenly),
    uneven.length > UNEVEN_SHOWN && `${words.count(uneven.length, "order")} stand in only some zones.`,
    ...(troubles ?? []),
    page && !isKnown && orders?.some(({ kind }) => kind !== "acknowledge") && "No controller has reported, so what came of the orders is not known.",
    page && lacksOrders && "No server can vouch for the orders, so it is not known whether mitigation is paused.",
    pause && `Mitigation is paused by ${pause.by}${pause.expires_ms ? ` until ${words.date(pause.expires_ms)} UTC` : ""}.`,
    proposed.size > 0 && `${words.count(proposed.size, "proposal")} to confirm`,
  ];
  const shown = isFresh ? alerts : [page && "No server says what is mitigated now."];
  show(byId("alerts"), ...shown.map((text) => text && el("a", { href: "#/mitigation" }, `⚠ ${text}`)));
}
