// What a release or a pause would take away, beyond the routes of the prefix that it names.

import { Refusal } from "./cluster.js";
import * as words from "./words.js";

/**
 * Each line stays the same for as long as its loss does. The `lasting` ones are those of manual routes, which never return.
 * @typedef {{summary: string, lines: string[], lasting: string[], up_to?: ReleasePreview["up_to"]}} Losses
 */

/**
 * @param {import("./cluster.js").Cluster} cluster
 * @param {string | undefined} prefix or an address. None for a pause.
 * @param {string | undefined} only one of its routes
 * @returns {Promise<Losses | Refusal>} the refusal of a bad prefix
 */
export async function losses(cluster, prefix, only) {
  /** @type {ReleasePreview} */
  let preview;
  try {
    preview = await cluster.ask(`/v1/release-preview?${new URLSearchParams({ ...(prefix && { prefix }), ...(only && { only }) })}`);
  } catch (error) {
    if (error instanceof Refusal && error.status === 400) return error;
    return { summary: "", lines: ["whatever is in force: no server says what that is"], lasting: [] };
  }
  const others = preview.withdrawn.filter((route) => ![route.prefix, words.victim({ victim: route.prefix })].includes(prefix ?? ""));
  const { manual = [], automatic = [] } = Object.groupBy(others, ({ by, attacks }) => (by && !attacks.length ? "manual" : "automatic"));
  /** @param {Diversion} route */
  const line = ({ action, prefix, rule, by }) => `${action} ${prefix}${rule ? ` (${rule})` : ""}${by ? `, from ${by}` : ""}`;
  const lasting = [...new Set(manual.map((route) => `${line(route)}, for good`))];
  const protection = only ? "its part in the protection" : "the protection";
  const attacks = preview.unprotected.map(({ id, victim, customer }) => `${protection} of ${id} on ${words.victim({ victim })}${customer ? ` (${customer})` : ""}`);
  const floods = preview.unconfirmed.map((victim) => `${protection} of an unconfirmed flood on ${words.victim({ victim })}`);
  const routes = [...new Set(automatic.map(line))];
  const zones = (preview.missed ?? []).map((zone) => `whatever is in force in zone ${zone}, which is out of reach`);
  /** @param {Record<string, string[]>} lists */
  const counted = (lists) => Object.entries(lists).flatMap(([thing, { length }]) => (length ? words.count(length, thing) : [])).join(" and ");
  const [bared, gone] = [counted({ attack: attacks, "unconfirmed flood": floods }), counted({ "manual route": lasting, "automatic route": routes })];
  const summary = [bared && (only ? `This weakens or ends the protection of ${bared}.` : `This leaves ${bared} unprotected.`), gone && `It ${prefix ? "also " : ""}withdraws ${gone}.`].filter(Boolean).join(" ");
  return { summary, lines: [...zones, ...lasting, ...attacks, ...floods, ...routes], lasting, up_to: preview.up_to };
}
