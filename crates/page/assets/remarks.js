// An attack's notes, and the one step that calls it a false alarm.

import { Refusal } from "./cluster.js";
import { sleep } from "./clock.js";
import { el, table } from "./dom.js";
import { Evidence } from "./evidence.js";
import { expect, expectationFields } from "./expected-view.js";
import { checkbox, input, openForm } from "./form-dialog.js";
import { losses } from "./losses.js";
import { follow } from "./notices.js";
import * as words from "./words.js";

/** An attack's first sizes are too low to set a ceiling by. */
const MEASURED_AFTER_MS = 3000;
/** As the servers choose a ceiling for one region. */
const TIMES_THE_PEAK = 3;
/** Expecting its traffic ends an attack well within this. One that is still open then has been joined by a real flood. */
const RELEASE_OF_EXPECTED_S = 120;

export class RemarksSection {
  /** @type {Evidence<{notes: {by: string, at_ms: number, text: string}[]}>} */
  evidence = new Evidence("notes", () => true);

  /** @param {Attack} attack */
  buttons({ dismissed, ended_ms }) {
    /** @param {string} kind @param {string} verb */
    const button = (kind, verb) => el("span", { "data-key": kind }, el("button", { type: "button", "data-remark": kind }, verb));
    return [
      (!dismissed || ended_ms === null) && button("dismiss", "Not an attack"),
      button("note", "Add a note"),
      dismissed && el("span", { "data-key": "dismissed" }, `A false alarm, said ${dismissed.by} at ${words.date(dismissed.at_ms)} UTC`),
    ];
  }

  draw() {
    const rows = (this.evidence.answer?.notes ?? []).map(({ at_ms, by, text }) => [el("time", {}, words.date(at_ms)), by, text]);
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
 * Marks the attack, releases its routes, and expects its traffic.
 * @param {import("./cluster.js").Cluster} cluster
 * @param {Floor} floor
 * @param {[Attack, ...Attack[]]} flood with its attacks in other regions
 * @param {boolean} hasRoutes
 */
export async function dismiss(cluster, floor, [attack, ...elsewhere], hasRoutes) {
  const { id, victim } = attack;
  const isOpen = attack.ended_ms === null;
  const attacks = [attack, ...elsewhere.filter(({ vectors }) => String(vectors) === String(attack.vectors))];
  const released = (isOpen || hasRoutes) && victim;
  await sleep(Math.min(MEASURED_AFTER_MS, attack.began_ms + MEASURED_AFTER_MS - floor.time()));
  const [offer, lost] = await Promise.all([cluster.get(`/v1/attacks/${encodeURIComponent(id)}/expectation`), released ? losses(cluster, released, undefined) : undefined]);
  /** @type {import("./expected-view.js").Terms | undefined} */
  const row = offer?.expectation;
  if (row) {
    row.ceiling_pps = Math.max(row.ceiling_pps, ...attacks.map(({ peak_pps }) => TIMES_THE_PEAK * peak_pps));
    row.ceiling_bps = Math.max(row.ceiling_bps, ...attacks.map(({ peak_bps }) => TIMES_THE_PEAK * peak_bps));
  }
  const up_to = Object.fromEntries(attacks.map(({ id, region }) => [region, Number(id.split("-").at(-2))]));
  /** The release spares later attacks, and those of other regions. @param {string} line */
  const isOthers = (line) => {
    const [, other, region = "", seq] = /^the protection of ((\S+)-(\d+)-\d+) on /.exec(line) ?? [];
    return other ? Number(seq) <= (up_to[region] ?? 0) && attacks.every(({ id }) => id !== other) : !/^(divert|blackhole|flowspec) /.test(line);
  };
  const others = !lost || lost instanceof Refusal ? [] : [...lost.lasting, ...lost.lines.filter(isOthers)];
  const effect = [
    "It stays on record as a false alarm, and is left out of its customer's reports.",
    released && "Its routes and rules are withdrawn.",
    isOpen && victim && "Unless its traffic is expected, it stays open, and a flood that joins it within an hour is not mitigated.",
  ];
  const fields = [
    ...(row ? [checkbox("Expect this traffic. Other floods here stay attacks", "expects", { checked: "" }), ...expectationFields(row)] : []),
    !row && victim && el("p", { class: "quiet" }, "Its samples show no single kind of traffic. You can name that under ", el("a", { href: "#/expected" }, "Expected"), "."),
    input("Note", "note", { maxlength: 200 }),
    others.length > 0 && el("div", { class: "stale", role: "alert" }, "The release also takes away:", el("ul", {}, ...others.map((line) => el("li", {}, line)))),
    others.length > 0 && checkbox("Withdraw it all the same", "anyway", { required: "" }),
  ];
  const give = orderOnce();
  const form = { title: `${words.vectors(attack)} on ${words.victim(attack)} is not an attack`, effect: effect.filter(Boolean).join(" "), verb: "Dismiss it", fields };
  openForm(cluster, form, async (submission) => {
    // The row goes first, since only that can be refused for what was typed.
    if (submission.value("expects")) await expect(cluster, submission);
    for (const { id } of attacks) await give(submission, { kind: "dismiss", attack: id });
    if (!released) return;
    const for_s = submission.value("expects") ? RELEASE_OF_EXPECTED_S : undefined;
    const release = await give(submission, { kind: "release", prefix: released, up_to, for_s });
    follow(cluster, floor, `dismiss ${id}`, `${id} is dismissed, and released by order ${release.id}.`, release);
  });
}
