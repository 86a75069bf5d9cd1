// An attack's notes, and the one step that calls it a false alarm.

import { Refusal } from "./cluster.js";
import { sleep } from "./clock.js";
import { el, table } from "./dom.js";
import { Evidence } from "./evidence.js";
import { expect, expectationFields } from "./expected-view.js";
import { checkbox, input, openForm } from "./form-dialog.js";
import { preview } from "./losses.js";
import { follow, warn } from "./notices.js";
import { floodOf, undoButton } from "./order.js";
import * as words from "./words.js";

/** An attack's first sizes are too low to dismiss it at, or to set a ceiling by. */
const MEASURED_AFTER_MS = 3000;
/** As the servers choose a ceiling for one region. */
const TIMES_THE_PEAK = 3;

export class RemarksSection {
  /** @type {Map<string, Evidence<{notes: {by: string, at_ms: number, text: string}[]}>>} by attack */
  #notes = new Map();

  /**
   * @param {import("./cluster.js").Cluster} cluster
   * @param {Attack[]} parts of one flood
   */
  poll(cluster, parts) {
    for (const attack of parts) {
      if (!this.#notes.has(attack.id)) this.#notes.set(attack.id, new Evidence("notes", () => true));
      this.#notes.get(attack.id)?.poll(cluster, attack);
    }
  }

  /** @param {Attack} attack */
  buttons(attack) {
    const { dismissed, ended_ms } = attack;
    /** @param {string} kind @param {string} verb */
    const button = (kind, verb) => el("span", { "data-key": kind }, el("button", { type: "button", "data-remark": kind }, verb));
    return [
      (!dismissed || ended_ms === null) && button("dismiss", "Not an attack"),
      button("note", "Add a note"),
      dismissed && el("span", { "data-key": "dismissed" }, `A false alarm, said ${dismissed.by} at ${words.date(dismissed.at_ms)} UTC`),
      dismissed && el("span", { "data-key": "undo" }, undoButton(attack)),
    ];
  }

  draw() {
    const notes = [...this.#notes.values()].flatMap(({ answer }) => answer?.notes ?? []);
    const rows = notes.sort((a, b) => a.at_ms - b.at_ms).map(({ at_ms, by, text }) => [el("time", {}, words.date(at_ms)), by, text]);
    return el("section", { id: "notes" }, rows.length > 0 && el("h3", {}, "Notes"), rows.length > 0 && table(["time (UTC)", "by", "note"], rows));
  }
}

/**
 * Gives an order once, however often it is called with the same one.
 * @returns {(submission: import("./form-dialog.js").Submission, order: object) => Promise<Order>}
 */
function orderOnce() {
  /** @type {Map<string, string>} */
  const keys = new Map();
  return async ({ post, by, value }, terms) => {
    const order = { by, note: value("note") || undefined, ...terms };
    const id = JSON.stringify(order);
    if (!keys.has(id)) keys.set(id, (await post("/v1/admin/orders/key", order)).key);
    return post("/v1/admin/orders", { ...order, key: keys.get(id) });
  };
}

/**
 * @param {import("./cluster.js").Cluster} cluster
 * @param {Attack} attack
 */
export function addNote(cluster, { id }) {
  const [give, fields] = [orderOnce(), [input("Note", "note", { maxlength: 1000, required: "", autocapitalize: "sentences" })]];
  const form = { title: `Add a note to ${id}`, effect: "It stays with the attack for good. Customers never see it.", verb: "Add", fields };
  openForm(cluster, form, async (submission) => void (await give(submission, { kind: "note", attack: id })));
}

/**
 * Dismisses the flood's attacks as the dialog shows them, and expects their traffic.
 * @param {import("./cluster.js").Cluster} cluster
 * @param {Floor} floor
 * @param {Attack} attack
 */
export async function dismiss(cluster, floor, { id, began_ms }) {
  await sleep(Math.min(MEASURED_AFTER_MS, began_ms + MEASURED_AFTER_MS - floor.time()));
  const [flood, offer] = await Promise.all([floodOf(cluster, id), cluster.get(`/v1/attacks/${encodeURIComponent(id)}/expectation`)]);
  if (!flood) return warn(`dismiss ${id}`, `${id} cannot be dismissed just now, since no server lists its attacks in all regions.`);
  const { attacks, missed } = flood;
  const [attack] = attacks;
  const [lost, expected] = await Promise.all([preview(cluster, { kind: "dismiss", attacks: attacks.map(({ id }) => id).join() }), cluster.get("/v1/expectations")]);
  const losses = lost instanceof Refusal ? [] : lost.losses;
  const isOpen = attacks.some(({ ended_ms }) => ended_ms === null);
  /** @type {import("./expected-view.js").Terms | undefined} */
  const row = offer?.expectation;
  /** @type {import("./expected-view.js").Expectation | undefined} the row that this one would replace */
  const standing = expected?.expectations?.find((/** @type {import("./expected-view.js").Terms} */ own) => own.prefix === row?.prefix && own.traffic === row?.traffic);
  const leftS = standing && Math.ceil((standing.expires_ms - floor.time()) / 1000);
  if (row) {
    row.ceiling_pps = Math.max(row.ceiling_pps, standing?.ceiling_pps ?? 0, ...attacks.map(({ peak_pps }) => TIMES_THE_PEAK * peak_pps));
    row.ceiling_bps = Math.max(row.ceiling_bps, standing?.ceiling_bps ?? 0, ...attacks.map(({ peak_bps }) => TIMES_THE_PEAK * peak_bps));
  }
  const effect = [
    "It stays on record as a false alarm, and is left out of its customer's reports.",
    attack.victim && "Its routes and rules are withdrawn. Other attacks and manual orders keep theirs.",
    isOpen ? "It is an attack again if another vector joins, or its peak triples." : attack.victim && "It has ended, so those do not return if you take this back.",
  ];
  const fields = [
    el("ul", { id: "dismissed-attacks" }, ...attacks.map((it) => el("li", {}, `${it.id}: ${words.vectors(it)}, with a sure peak of ${words.size(it.peak_bps, it.peak_pps)}`))),
    losses.length > 0 && el("div", { class: "stale", role: "alert" }, "It takes away:", el("ul", {}, ...losses.map(({ text }) => el("li", {}, text)))),
    missed && el("p", { class: "stale", role: "alert" }, `${words.outOfReach(missed)}, and may have further attacks of this flood.`),
    ...(row ? [checkbox("Expect this traffic. Other floods here stay attacks", "expects", isOpen ? { checked: "" } : {}), ...expectationFields(row, leftS)] : []),
    !row && attack.victim && el("p", { class: "quiet" }, "Its samples show no single kind of traffic. You can name that under ", el("a", { href: "#/expected" }, "Expected"), "."),
    input("Note", "note", { maxlength: 200 }),
  ];
  const give = orderOnce();
  const form = { title: `${words.vectors(attack)} on ${words.victim(attack)} is not an attack`, effect: effect.filter(Boolean).join(" "), verb: "Dismiss it", fields };
  openForm(cluster, form, async (submission) => {
    /** Zones have separate ledgers, so a step that fails holds up no other. @type {unknown[]} */
    const failures = [];
    for (const { id, vectors, peak_pps, peak_bps } of attacks) {
      try {
        const order = await give(submission, { kind: "dismiss", attack: id, seen: { vectors, peak_pps, peak_bps } });
        follow(cluster, floor, `dismiss ${id}`, `${id} is dismissed by order ${order.id}.`, order);
      } catch (error) {
        if (error instanceof Refusal && id === attack.id) throw error;
        failures.push(error);
      }
    }
    if (submission.value("expects")) await expect(cluster, submission);
    if (failures.length) throw failures[0];
  });
}
