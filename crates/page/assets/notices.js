// What has come of the orders that were given here. A notice goes by itself only once its order is carried out.

import { now } from "./clock.js";
import { byId, el, show } from "./dom.js";
import { bits, isCovered } from "./prefixes.js";

const SHOWN_MS = 6000;

/** @typedef {{look: "done" | "plain" | "waits", text: string}} Outcome */
/** @type {Map<string, {text: string, order: Order | undefined, settled?: {at: number, outcome: Outcome}}>} */
const notices = new Map();

byId("notice").addEventListener("click", ({ target }) => target instanceof HTMLElement && notices.delete(target.dataset["dismiss"] ?? ""));

/**
 * @param {string} key the same for each try at one order
 * @param {string} text
 * @param {Order} [order] if the ledger holds it
 */
export const notify = (key, text, order) => void notices.set(key, { text, order });

/** @param {Floor} floor */
export function showNotices({ mitigation }) {
  const shown = [...notices].map(([key, notice]) => {
    /** @type {Outcome} */
    const outcome = notice.settled?.outcome ?? (notice.order ? outcomeOf(notice.order, mitigation) : { look: "waits", text: "" });
    if (outcome.look !== "waits") notice.settled ??= { at: now().mono, outcome };
    if (notice.settled && now().mono - notice.settled.at > SHOWN_MS) notices.delete(key);
    const dismiss = outcome.look === "waits" && el("button", { type: "button", "data-dismiss": key }, "Dismiss");
    return el("span", { class: outcome.look, "data-key": key }, `${notice.text} ${outcome.text} `, dismiss);
  });
  show(byId("notice"), ...shown);
}

/**
 * @param {Order} order
 * @param {import("./mitigation.js").Mitigation} mitigation
 * @returns {Outcome}
 */
function outcomeOf({ kind, prefix, attack, by }, mitigation) {
  const { page, isKnown } = mitigation;
  if (kind === "acknowledge") return { look: "plain", text: "" };
  const isAnyUp = page?.controllers.some(({ up }) => up);
  if (!page || !isKnown || (page.missed && !isAnyUp)) return { look: "waits", text: "What came of it is not known." };
  if (!isAnyUp) return { look: "waits", text: "No controller is up to carry it out." };
  const net = prefix ? bits(prefix) : "";
  /** @param {Diversion} done */
  const isInside = (done) => bits(done.prefix).startsWith(net);
  if (kind === "release" || kind === "pause") {
    if (page.diversions.some(isInside)) return { look: "waits", text: "Not all is withdrawn yet." };
    const wider = new Set(page.diversions.filter((done) => net.startsWith(bits(done.prefix))).map((done) => `${done.action} ${done.prefix}`));
    if (wider.size) return { look: "waits", text: `It is still under ${[...wider].join(" and ")}, which must be released whole.` };
    return { look: "plain", text: "Nothing inside it is in force." };
  }
  if (kind === "confirm" && mitigation.proposals(attack ?? "").length) return { look: "waits", text: "It is not carried out yet." };
  if (kind === "confirm") {
    const why = reasons(page.waiting.filter((done) => done.attacks.includes(attack ?? "") && done.state !== "refused"));
    return why.length ? { look: "waits", text: `It is ${why.join("; ")}.` } : { look: "plain", text: "" };
  }
  if (kind === "resume") return { look: "plain", text: "" };
  const routes = page.diversions.filter((done) => done.action === kind && done.state !== "withdrawing" && isInside(done));
  const waiting = page.waiting.filter((done) => done.action === kind && done.by === by && !done.attacks.length && isInside(done));
  const why = reasons(waiting);
  const isWhole = isCovered(net, routes.map((done) => bits(done.prefix)));
  const text = `It is ${[isWhole ? "in force" : routes.length > 0 && "in force in part", ...why].filter(Boolean).join("; ") || "not in force yet"}.`;
  return { look: isWhole && !why.length ? "done" : "waits", text };
}

/** @param {Diversion[]} waiting */
const reasons = (waiting) => [...new Set(waiting.map(({ controller, state, reason }) => `${state} at ${controller}${reason ? `: ${reason}` : ""}`))];
