// A route or rule in a few words. Green is kept for what is known to be in force, and to stop the flood beside it.

import { el } from "./dom.js";
import { isInDoubt, isInForce, isPartial, serves } from "./mitigation.js";
import * as words from "./words.js";

/** @typedef {import("./mitigation.js").Flood} Flood */

/**
 * @param {Floor} floor
 * @param {Diversion} done
 * @param {{id?: string, vectors?: string[], extent: string}} [flood] the open one that it is shown for
 */
export function chip({ mitigation }, done, flood) {
  const isForAnother = flood && !serves(done, flood);
  const silence = !mitigation.isFresh ? "when last heard" : mitigation.isControllerDown(done) && "controller down";
  const isUnsure = flood && flood.extent !== "whole" && !silence;
  const doubts = [
    isInForce(done) && (isForAnother ? "for another flood" : flood?.extent === "part" || isPartial(done) ? "in part" : isUnsure && "effect not known"),
    isInDoubt(done) && "may be in force",
    silence,
  ].filter(Boolean);
  const look = isInForce(done) && !doubts.length ? "chip done" : "chip waits";
  return el("span", { class: look, title: done.reason ?? done.rule ?? done.prefix }, [words.mitigation(done), ...doubts].join(", "));
}

/**
 * All that is done about a flood, or why nothing is.
 * @param {Floor} floor
 * @param {Flood} flood
 */
export function chips(floor, flood) {
  const { mitigation } = floor;
  if (!mitigation.isKnown) return [el("span", { class: "quiet" }, "not known")];
  const about = { ...flood, extent: mitigation.extent(flood) };
  const all = new Map(mitigation.of(flood).map((done) => chip(floor, done, about)).map((own) => [own.textContent, own]));
  const none = !mitigation.isKnownIn(flood.region ?? "") ? "not known" : mitigation.pause ? "paused" : "none";
  return all.size ? [...all.values()] : [el("span", { class: "quiet" }, none)];
}
