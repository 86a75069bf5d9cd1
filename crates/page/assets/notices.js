// The notices of the orders that were given here. One goes by itself only once its order is carried out.

import { now, sleep } from "./clock.js";
import { byId, el, show } from "./dom.js";
import { newestReports } from "./mitigation.js";
import { outcomeOf } from "./outcome.js";
import { pauseAfter } from "./poll.js";

const SHOWN_MS = 6000;
/** A controller reports an order within a moment, so the first looks come sooner. */
const FIRST_PAUSE_MS = 200;

/** @typedef {{text: string, outcome: import("./outcome.js").Outcome}} Notice */
/** @type {Map<string, Notice>} */
const notices = new Map();

byId("notice").addEventListener("click", ({ target }) => target instanceof HTMLElement && notices.delete(target.dataset["dismiss"] ?? ""));

/**
 * It stays until it is dismissed.
 * @param {string} key the same for each try at one order
 * @param {string} text
 */
export const warn = (key, text) => void notices.set(key, { text, outcome: { look: "waits", text: "" } });

/**
 * Shows what comes of an order that the ledger holds.
 * @param {import("./cluster.js").Cluster} cluster
 * @param {Floor} floor
 * @param {string} key as for `warn`
 * @param {string} text
 * @param {Order} order
 */
export async function follow(cluster, { mitigation }, key, text, order) {
  /** @type {Notice} */
  const notice = { text, outcome: order.kind === "acknowledge" ? { look: "plain", text: "" } : outcomeOf(order, undefined) };
  const began = now().mono;
  notices.set(key, notice);
  while (notices.get(key) === notice && notice.outcome.look === "waits") {
    const page = await newestReports(cluster, `order=${order.id}`, mitigation.page?.controllers.length ?? Infinity);
    notice.outcome = outcomeOf(order, page);
    await sleep(Math.min(FIRST_PAUSE_MS + now().mono - began, pauseAfter(page && page.diversions.length + page.waiting.length)));
  }
  await sleep(SHOWN_MS);
  if (notices.get(key) === notice) notices.delete(key);
}

export function showNotices() {
  const shown = [...notices].map(([key, { text, outcome }]) => {
    const dismiss = outcome.look === "waits" && el("button", { type: "button", "data-dismiss": key }, "Dismiss");
    return el("span", { class: outcome.look, "data-key": key }, `${text} ${outcome.text} `, dismiss);
  });
  show(byId("notice"), ...shown);
}
