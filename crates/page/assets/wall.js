// The wall: a tile for each region, and the header above it.

import { byId, el, show } from "./dom.js";
import * as words from "./words.js";

const TILE_ASPECT = 1.5;

/**
 * @param {Reading[]} readings
 * @param {import("./attacks.js").Attacks} attacks
 * @param {string} selected
 */
export function showWall(readings, attacks, selected) {
  const wall = byId("wall");
  const open = Map.groupBy(attacks.list(), ({ region }) => region);
  show(wall, ...readings.map((reading) => tile(reading, open.get(reading.region) ?? [], attacks.isFresh, reading.region === selected)));
  wall.style.setProperty("--columns", String(columns(readings.length, wall.clientWidth, wall.clientHeight)));
  const counts = /** @type {const} */ (["attack", "unknown", "unconfirmed", "clear"])
    .map((status) => ({ status, count: readings.filter((reading) => words.look(reading) === status).length }))
    .filter(({ count }) => count > 0);
  const summary = counts.map(({ status, count }) => el("span", { class: `badge ${status}` }, `${count} ${status}`));
  show(byId("summary"), ...summary, !counts.length && "Connecting…");
  document.title = `${counts[0] ? `${counts[0].count} ${counts[0].status} · ` : ""}Floodwatch`;
}

/**
 * @param {ClusterView | undefined} view
 * @param {(string | undefined)[]} followed
 */
export function showCluster(view, followed) {
  if (view) show(byId("cluster"), view.cluster);
  const chips = view?.servers.map(({ name, member, reachable, ready }) => {
    const [sign, state] = !reachable ? ["✕", "unreachable"] : !ready ? ["…", "catching up"] : ["●", "up"];
    const title = `${name}: ${state}${member ? ", ledger member" : ""}${followed.includes(name) ? ", followed by this page" : ""}`;
    return el("li", { class: state === "up" ? "up" : "down", title }, `${sign} ${name}`, state !== "up" && ` ${state}`);
  });
  const warning = ["No live stream", "One live stream"][followed.length];
  show(byId("servers"), warning && el("li", { class: "down" }, warning), ...(chips ?? []));
}

/**
 * @param {Reading} reading
 * @param {Attack[]} open the largest first
 * @param {boolean} isFresh
 * @param {boolean} selected
 */
function tile(reading, open, isFresh, selected) {
  const { region, status, reason, alarmOpen, unconfirmed } = reading;
  const largest = status === "attack" && open[0];
  const bps = open.reduce((sum, { bps }) => sum + bps, 0);
  const size = isFresh && bps ? ` · ${words.rate(bps, "bit/s")}` : "";
  const doubts = words.someOf(unconfirmed.map(words.victim), 1);
  const look = words.look(reading);
  return el(
    "a",
    { href: `#${region}`, class: `tile ${look}`, "data-region": region, "aria-current": String(selected) },
    el("span", { class: region.length > 12 ? "name long" : "name" }, region),
    el("span", { class: "state" }, words.state(reading)),
    status === "unknown" && alarmOpen && el("span", { class: "badge attack" }, "▲ alarm open"),
    reason && el("span", { class: "note reason" }, reason),
    largest && el("span", { class: "note" }, `${words.count(open.length, "attack")}${size}`),
    largest && el("span", { class: "note" }, `${words.vectors(largest)} on ${words.victim(largest)}`),
    doubts && el("span", { class: "note doubt" }, look === "unconfirmed" ? `flood on ${doubts}` : `⚠ unconfirmed: ${doubts}`),
  );
}

/**
 * The number of columns that gives the largest tiles.
 * @param {number} count
 * @param {number} width
 * @param {number} height
 */
function columns(count, width, height) {
  /** @param {number} across */
  const size = (across) => Math.min(width / across / TILE_ASPECT, height / Math.ceil(count / across));
  let best = 1;
  for (let across = 2; across <= count; across++) if (size(across) > size(best)) best = across;
  return best;
}
