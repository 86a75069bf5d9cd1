// What has come of an order, by the reports that the controllers made after they took it in.

import { isInForce, isPartial } from "./mitigation.js";
import { bits, isCovered } from "./prefixes.js";
import * as words from "./words.js";

/** Of the routes that are in force. */
const NAMED = 3;

/** @typedef {{look: "done" | "plain" | "waits", text: string}} Outcome */

/**
 * It waits until every zone and every controller has the order, and has carried it out.
 * @param {Order} given
 * @param {DiversionPage | undefined} page the answer for that order
 * @returns {Outcome}
 */
export function outcomeOf(given, page) {
  if (!page) return { look: "waits", text: "What came of it is not known yet." };
  const order = page.orders.find(({ id }) => id === given.id) ?? given;
  const lacking = page.controllers.filter(({ has_order }) => !has_order);
  const lacks = [
    page.missed && `${words.outOfReach(page.missed)}.`,
    order.missed?.length && `It has not reached zone ${order.missed.join(", ")}.`,
    ...lacking.map(({ name, up, out_of_reach }) => `Controller ${name} ${out_of_reach ? "is out of reach" : up ? "has not reported it yet" : "is down"}.`),
  ].filter(Boolean);
  if (!page.controllers.length) return { look: "waits", text: ["No controller has reported, so what came of it is not known.", ...lacks].join(" ") };
  if (lacking.length === page.controllers.length) return { look: "waits", text: ["No controller has confirmed that it is carried out.", ...lacks].join(" ") };
  const outcome = order.ended_by ? { look: /** @type {const} */ ("plain"), text: `Order ${order.ended_by} has ended it since.` } : effectOf(order, page);
  if (!lacks.length) return outcome;
  return { look: "waits", text: [outcome.look === "waits" ? outcome.text : "Only some controllers have carried it out.", ...lacks].join(" ") };
}

/**
 * @param {Order} order
 * @param {DiversionPage} page
 * @returns {Outcome}
 */
function effectOf({ kind, prefix, only, attack, by, approves }, page) {
  const net = prefix ? bits(prefix) : "";
  /** @param {Diversion} done */
  const isInside = (done) => bits(done.prefix).startsWith(net);
  if (only) {
    const stays = page.diversions.some((done) => done.prefix === prefix && (done.rule ?? done.action) === only);
    return stays ? { look: "waits", text: "It is not withdrawn yet." } : { look: "plain", text: "It is withdrawn." };
  }
  if (kind === "release" || kind === "pause") {
    if (page.diversions.some(isInside)) return { look: "waits", text: "Not all is withdrawn yet." };
    const wider = new Set(page.diversions.filter((done) => net.startsWith(bits(done.prefix))).map((done) => `${done.action} ${done.prefix}`));
    if (wider.size) return { look: "waits", text: `It is still under ${[...wider].join(" and ")}, which must be released whole.` };
    return { look: "plain", text: prefix ? "Nothing inside it is in force." : "Nothing is in force." };
  }
  if (kind === "confirm") return confirmed(attack ?? "", approves?.proposals ?? [], page);
  if (kind === "dismiss") {
    const own = page.diversions.filter((done) => done.attacks.includes(attack ?? ""));
    if (own.some(({ state }) => state === "withdrawing")) return { look: "waits", text: "Not all is withdrawn yet." };
    const kept = new Set(page.diversions.map((done) => `${done.action} ${done.prefix}`));
    return { look: "plain", text: kept.size ? `Still in force there: ${[...kept].join(" and ")}.` : "Nothing is in force there." };
  }
  if (kind === "resume") return { look: "plain", text: "The policies act again." };
  const rows = [...page.diversions, ...page.waiting].filter((done) => done.action === kind && isInside(done));
  const routes = rows.filter((done) => isInForce(done) && done.state !== "withdrawing");
  /** @param {Diversion} done a route on its way may be for an attack too, but a refusal of that attack's is not this order's */
  const isAwaited = (done) => ["sending", "queued"].includes(done.state) || (done.state === "refused" && done.by === by && !done.attacks.length);
  const why = reasons(rows.filter((done) => isAwaited(done) || isPartial(done)));
  const isWhole = isCovered(net, routes.map((done) => bits(done.prefix)));
  const text = `It is ${[isWhole ? "in force" : routes.length > 0 && "in force in part", ...why].filter(Boolean).join("; ") || "not in force yet"}.`;
  return { look: isWhole && !why.length ? "done" : "waits", text };
}

/**
 * It tells of what was approved, and of no other proposal.
 * @param {string} attack
 * @param {Proposal[]} approved none if the order only takes back a release or a dismissal
 * @param {DiversionPage} page
 * @returns {Outcome}
 */
function confirmed(attack, approved, page) {
  /** @param {Proposal} own @param {Diversion} done */
  const isThat = (own, done) => done.prefix === own.prefix && done.action === own.action && (own.rule?.includes("adaptive") || (done.rule ?? null) === (own.rule ?? null));
  const stays = page.diversions.filter(({ state }) => state !== "withdrawing");
  const waiting = page.waiting.filter((done) => done.attacks.includes(attack));
  const why = reasons(waiting.filter((done) => (approved.length ? approved.some((own) => isThat(own, done)) : done.state !== "proposed") || words.overruled(done)));
  /** A blackhole takes the place of a diversion. @param {Proposal} own */
  const isOut = (own) => stays.some((done) => isThat(own, done) || (own.action === "divert" && done.action === "blackhole" && done.prefix === own.prefix));
  if (why.length || !approved.every(isOut)) return { look: "waits", text: `It is ${why.join("; ") || "not in force"}.` };
  const routes = new Set((approved.length ? stays.filter((done) => approved.some((own) => isThat(own, done))) : stays).map((done) => `${done.action} ${done.prefix}`));
  return routes.size ? { look: "done", text: `In force: ${words.someOf([...routes], NAMED)}.` } : { look: "plain", text: "Nothing is in force there." };
}

/** @param {Diversion[]} waiting */
const reasons = (waiting) => [...new Set(waiting.map(({ controller, state, reason }) => `${state} at ${controller}${reason ? `: ${reason}` : ""}`))];
