// The wall: a tile for each region.

import { byId, el, show } from "./dom.js";
import { unheard } from "./routers.js";
import { totalNow } from "./totals.js";
import * as words from "./words.js";

const TILE_ASPECT = 1.5;
/** A narrower tile cannot show the count and size of its attacks. */
const LEAST_TILE_PX = 160;
/** A large region always lacks a few routers, so a smaller share is shown quietly. */
const NOTABLE_LOSS = 0.1;
/** Of a region's unconfirmed floods. */
const MOST_IN_A_STATUS = 16;

/**
 * @param {Reading[]} readings
 * @param {Floor} floor
 * @param {string} selected
 */
export function showWall(readings, floor, selected) {
  const wall = byId("wall");
  const open = Map.groupBy(floor.attacks.list(), ({ region }) => region);
  show(wall, ...readings.map((reading) => tile(reading, open.get(reading.region) ?? [], floor, reading.region === selected)));
  wall.style.setProperty("--least-rows", String(Math.ceil(readings.length / Math.max(1, Math.floor(wall.clientWidth / LEAST_TILE_PX)))));
  wall.style.setProperty("--columns", String(columns(readings.length, wall.clientWidth, wall.clientHeight)));
}

/**
 * @param {Reading} reading
 * @param {Attack[]} open the largest first
 * @param {Floor} floor
 * @param {boolean} selected
 */
function tile(reading, open, { attacks, mitigation, routers }, selected) {
  const { region, status, reason, calmAsOf, alarmOpen, unconfirmed } = reading;
  const largest = status === "attack" && open[0];
  const total = totalNow(open);
  const size = attacks.isFresh && total.bps ? ` · ${words.bits(total)}` : "";
  const doubts = unconfirmed.length < MOST_IN_A_STATUS ? words.someOf(unconfirmed.map(words.victim), 1) : `${MOST_IN_A_STATUS} or more`;
  const coverage = Object.hasOwn(routers.coverage, region) ? routers.coverage[region] : undefined;
  const lost = coverage ? unheard(coverage) : 0;
  const look = words.look(reading);
  return el(
    "a",
    { href: `#${region}`, class: `tile ${look}`, "data-region": region, "data-key": region, "aria-current": String(selected) },
    el("span", { class: region.length > 12 ? "name long" : "name" }, region),
    el("span", { class: "state" }, words.state(reading)),
    status === "unknown" && alarmOpen && el("span", { class: "badge attack" }, "▲ alarm open"),
    calmAsOf > 0 && el("span", { class: "note" }, `calm as of ${words.date(calmAsOf).slice(11)} UTC`),
    reason && el("span", { class: "note reason", title: reason }, reason),
    largest && el("span", { class: "note" }, `${words.count(open.length, "attack")}${size}`),
    largest && el("span", { class: "note largest" }, `${words.vectors(largest)} on ${words.victim(largest)}`),
    largest && mitigation.isKnownIn(largest.region) && el("span", { class: "note" }, mitigated(open.map((attack) => mitigation.extent(attack)))),
    doubts && el("span", { class: "note doubt" }, look === "unconfirmed" ? `flood on ${doubts}` : `⚠ unconfirmed: ${doubts}`),
    coverage &&
      lost > 0 &&
      el("span", { class: lost >= NOTABLE_LOSS * coverage.roster ? "note doubt" : "note" }, `${words.number(lost)} of ${words.number(coverage.roster)} unheard`),
  );
}

/** @param {string[]} extents how much of each attack is mitigated */
function mitigated(extents) {
  const { whole = [], part = [], unknown = [] } = Object.groupBy(extents, (extent) => extent);
  const count = `${words.number(whole.length)} of ${words.number(extents.length)} mitigated`;
  const rest = [part.length && `${words.number(part.length)} in part`, unknown.length && `${words.number(unknown.length)} not known`].filter(Boolean);
  return whole.length || rest.length ? [count, ...rest].join(", ") : "not mitigated";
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
