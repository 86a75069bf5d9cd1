// The unconfirmed floods that are not over, under the wall. Each router has a few rows, so a liar crowds out no other.

import { chips } from "./chips.js";
import { byId, el, show, table } from "./dom.js";
import { explainLink } from "./explain-view.js";
import { orderButton } from "./order.js";
import { Poll } from "./poll.js";
import * as words from "./words.js";

const PER_ROUTER = 3;
const ROWS = 20;
const ROUTERS_SUMMED = 3;
const HEADINGS = ["victim", "customer", "vectors", "reported peak", "for", "mitigation", "region", "shown by"];

/** @type {{unconfirmed: UnconfirmedFlood[], more?: MoreUnconfirmed[]} & Listed | undefined} */
let page;
let pageRegion = "";
const poll = new Poll();

/**
 * It asks only while a status or its own list has such a flood.
 * @param {import("./cluster.js").Cluster} cluster
 * @param {boolean} isAnyInAStatus
 * @param {string} region none for all
 */
export async function pollUnconfirmed(cluster, isAnyInAStatus, region) {
  if (!isAnyInAStatus && !page?.unconfirmed.length) return void (page = undefined);
  const answer = await cluster.get(`/v1/unconfirmed?open=true&per_router=${PER_ROUTER}&limit=${ROWS}${region && `&region=${region}`}`);
  if (answer) [page, pageRegion] = [answer, region];
  await poll.rest(answer?.unconfirmed.length);
}

/**
 * @param {Floor} floor
 * @param {string} selected a region, or none for all
 */
export function showUnconfirmed(floor, selected) {
  const { unconfirmed = [], more = [], missed } = (pageRegion === selected && page) || {};
  /** @param {{region: string, victim: string | null}} flood */
  const key = ({ region, victim }) => `${region} ${victim}`;
  const attacked = new Set(unconfirmed.length ? floor.attacks.list().map(key) : []);
  const floods = unconfirmed.filter((flood) => !attacked.has(key(flood)));
  if ((byId("open-unconfirmed").hidden = !floods.length)) return;
  const doubt = !poll.isFresh ? "No server gives the list, so it may be out of date." : missed && `${words.outOfReach(missed)}, so some may be missing.`;
  const total = floods.length + sum(more, "floods");
  show(
    byId("open-unconfirmed-title"),
    el("span", { class: "count" }, `⚠ ${words.count(total, "unconfirmed flood")}`),
    el("span", { class: "quiet" }, "Too few routers show them to rule out a faulty one."),
    doubt && el("span", { class: "stale" }, doubt),
  );
  show(byId("open-unconfirmed-table"), table(HEADINGS, floods.map((flood) => row(floor, flood)), floods.map(key)), ...summaries(more));
}

/**
 * @param {MoreUnconfirmed[]} more
 * @param {"floods" | "peak_reported_bps"} figure
 */
const sum = (more, figure) => more.reduce((total, own) => total + own[figure], 0);

/** @param {{vantage: number, name: string | null}} router */
const routerLink = ({ vantage, name }) => el("a", { href: `#/unconfirmed?vantage=${vantage}` }, name ?? `#${vantage}`);

/** @param {MoreUnconfirmed[]} more */
function summaries(more) {
  /** @param {MoreUnconfirmed[]} some */
  const floods = (some) => `${words.count(sum(some, "floods"), "more flood")}, of up to ${words.rate(sum(some, "peak_reported_bps"), "bit/s")} in all.`;
  const rest = more.toSorted((a, b) => b.floods - a.floods);
  const named = rest.splice(0, ROUTERS_SUMMED).map((own) => el("p", { class: "quiet" }, routerLink(own), ` shows ${floods([own])}`));
  return [...named, rest.length > 0 && el("p", { class: "quiet" }, el("a", { href: "#/routers" }, words.count(rest.length, "other router")), `: ${floods(rest)}`)];
}

/**
 * @param {Floor} floor
 * @param {UnconfirmedFlood} flood
 */
function row(floor, flood) {
  const others = flood.entrances.length - flood.shown_by.length;
  return [
    el("a", { class: "victim", href: explainLink(flood.victim?.split("/")[0] ?? "") }, words.victim(flood)),
    flood.customer,
    words.vectors(flood),
    words.size(flood.peak_reported_bps, flood.peak_reported_pps),
    words.age(floor.time() - flood.began_ms),
    el("span", { class: "chips" }, ...chips(floor, flood), floor.mitigation.extent(flood) !== "whole" && orderButton("divert", flood)),
    flood.region,
    el("span", {}, ...flood.shown_by.flatMap((router) => [routerLink(router), " "]), others > 0 && `+${others}`),
  ];
}
