// The dialog that gives an order. Nothing is sent until a person has read what it will do.

import { Refusal, ZonesMissed } from "./cluster.js";
import { byId, el, show } from "./dom.js";
import { preview } from "./losses.js";
import { follow, warn } from "./notices.js";
import { bits } from "./prefixes.js";
import * as words from "./words.js";

/** @type {Record<OrderKind, {verb: string, effect: string, needs?: "prefix" | "attack", lasts?: string, timeLabel?: string}>} */
const KINDS = {
  acknowledge: { verb: "Acknowledge", needs: "attack", effect: "Tells the floor that you are looking at this attack. It changes no route." },
  confirm: { verb: "Confirm", needs: "attack", effect: "The controllers carry out exactly what is proposed for this attack now. Whatever more their policy proposes later needs another confirmation. It takes back any release or dismissal, for the same flood in other regions too." },
  divert: { verb: "Divert", needs: "prefix", lasts: "until released", effect: "Every controller diverts this prefix, as far as its rules allow." },
  blackhole: { verb: "Blackhole", needs: "prefix", lasts: "until released", effect: "All traffic to this prefix is dropped, the customer's own too." },
  release: {
    verb: "Release",
    needs: "prefix",
    lasts: "1 h",
    timeLabel: "Leave its open attacks unmitigated for",
    effect: "Withdraws every route and rule inside this prefix, and a wider one that only attacks inside it have earned, also for attacks that go on. Later attacks are mitigated as usual. A manual route does not return.",
  },
  pause: {
    verb: "Withdraw everything",
    lasts: "1 h",
    timeLabel: "Let no policy act for",
    effect: "Withdraws every route and rule of every customer. Manual diversions, blackholes and filters end for good: they return neither after this time nor on Resume.",
  },
  resume: { verb: "Resume", effect: "The policies act again. The manual diversions, blackholes and filters that were withdrawn do not return: order them anew." },
};
const RELEASE_OF_ONE = "Withdraws just this route or rule, also for attacks that go on. A merged rule goes for every victim under it. The prefix keeps its others. A manual route does not return.";
const UNDO = "Takes back the release or dismissal of this attack, for the same flood in other regions too. While it is open, its policy acts again. It approves no proposal, and no manual route returns.";
const PREVIEWED = ["release", "pause", "divert", "blackhole"];
const SPANS_S = [900, 3600, 4 * 3600, 24 * 3600];

/**
 * @param {OrderKind} kind
 * @param {{id?: string, victim: string | null, meant?: string | null, only?: string}} [about] an attack, or just a prefix. A release may be `meant` for a narrower victim. It, or a confirmation, may be of `only` one route.
 * @param {string} [verb] the button's own words
 */
export function orderButton(kind, about, verb = KINDS[kind].verb) {
  const name = [verb, about?.victim && words.victim(about), about?.only && `(${about.only})`].filter(Boolean).join(" ");
  return el("button", { type: "button", "aria-label": name, "data-order": kind, "data-attack": about?.id ?? "", "data-prefix": about?.victim ?? "", "data-meant": about?.meant ?? "", "data-only": about?.only ?? "" }, verb);
}

/**
 * A confirmation that approves nothing.
 * @param {{id: string, victim: string | null}} attack one that is released or dismissed
 */
export function undoButton(attack) {
  const button = orderButton("confirm", attack, "Take that back");
  button.setAttribute("data-undo", "");
  return button;
}

/**
 * The attack, and then the others of its flood. Undefined if no server answers.
 * @param {import("./cluster.js").Cluster} cluster
 * @param {string} id
 * @returns {Promise<{attacks: [Attack, ...Attack[]], missed?: string[]} | undefined>}
 */
export const floodOf = (cluster, id) => cluster.get(`/v1/attacks/${encodeURIComponent(id)}/flood`);

/**
 * Each attack needs its own approval, to keep the routes once the others have ended.
 * @param {import("./cluster.js").Cluster} cluster
 * @param {string} id the attack that is confirmed already
 * @param {(attack: string) => Promise<unknown>} confirm
 * @returns {Promise<string>} which attacks may be left unconfirmed, if any
 */
async function confirmElsewhere(cluster, id, confirm) {
  const flood = await floodOf(cluster, id);
  if (!flood) return " No server lists its attacks in other regions, so confirm it again.";
  const others = flood.attacks.slice(1).filter(({ ended_ms, dismissed }) => ended_ms === null || dismissed);
  /** An attack that has just ended is not found. @param {Attack} other */
  const failed = ({ id }) => confirm(id).then(() => [], (error) => (error instanceof Refusal && error.status === 404 ? [] : [id]));
  const left = (await Promise.all(others.map(failed))).flat();
  if (left.length) return ` It may not hold for ${left.join(" and ")} of the same flood, so confirm it again.`;
  return flood.missed ? ` ${words.outOfReach(flood.missed)}, and may have further attacks of this flood.` : "";
}

/** @param {string} name */
const field = (name) => /** @type {HTMLInputElement} */ (byId(`order-${name}`));

/**
 * @param {string} name
 * @param {boolean} isAsked
 */
function offer(name, isAsked) {
  field(name).disabled = !isAsked;
  field(name).parentElement?.toggleAttribute("hidden", !isAsked);
}

/** @param {Proposal[]} proposals */
function proposed(proposals) {
  const steps = new Set(proposals.map(({ action, prefix, rule }) => (rule ? `filter ${prefix} (${rule})` : `${action} ${prefix}`)));
  const warning = proposals.some(({ action }) => action === "blackhole") ? ` ${KINDS.blackhole.effect}` : "";
  return steps.size ? ` For now that is to ${[...steps].join(" and ")}.${warning}` : "";
}

/**
 * @param {string[]} [lines]
 * @param {string} [summary]
 * @param {string} [meant] a narrower prefix that may do
 */
function showLosses(lines = [], summary = "", meant) {
  const advice = meant && el("p", {}, `To release only its own attack, give the prefix ${meant}.`);
  const list = el("ul", {}, ...lines.map((line) => el("li", {}, line)));
  show(byId("order-losses"), lines.length > 0 && el("div", {}, `${summary} It takes away:`.trim(), list, advice));
  field("anyway").checked = false;
  offer("anyway", lines.length > 0);
  if (lines.length) field("give").scrollIntoView({ block: "end" });
}

/**
 * @param {import("./cluster.js").Cluster} cluster
 * @param {Floor} floor
 */
export function takeOrders(cluster, floor) {
  const { mitigation } = floor;
  const dialog = /** @type {HTMLDialogElement} */ (byId("order"));
  /**
   * Its `doubts` are the orders that it has sent with no answer. What is known of each is told if the dialog closes.
   * The ledger takes only one try at each, so `spans` has the times that they asked for. `warned` has the losses that it has shown.
   * @type {{kind: OrderKind, attack: string | undefined, proposals: Proposal[] | undefined, only: string | undefined, meant: string, warned: Set<string>, key: string, closed: AbortController, doubts: Map<string, string>, spans: Map<string, Set<number | undefined>>, issuedKeys: Map<string, string>} | undefined}
   */
  let draft;

  document.addEventListener("click", ({ target }) => {
    if (!(target instanceof HTMLElement) || !target.dataset["order"]) return;
    const kind = /** @type {OrderKind} */ (target.dataset["order"]);
    const { attack = "", prefix = "", meant = "", only: route, undo } = target.dataset;
    const [isUndo, only] = [undo !== undefined, kind === "release" ? route : undefined];
    const { verb, effect, needs, lasts, timeLabel = "For" } = { ...KINDS[kind], ...(isUndo && { verb: "Take back", effect: UNDO }) };
    // The key makes an order count once, to however many servers it must be sent.
    const key = crypto.getRandomValues(new Uint32Array(4)).join("-");
    draft?.closed.abort();
    /** A row's button approves that row, and a wide diversion's the blocks inside it too. @param {Diversion} own */
    const isMeant = (own) => !isUndo && (!route || ((own.rule ?? own.action) === route && bits(own.prefix).startsWith(bits(prefix))));
    const proposals = kind === "confirm" ? mitigation.proposals(attack).filter(isMeant).map(({ prefix, action, rule }) => ({ prefix, action, rule })) : undefined;
    draft = { kind, key, proposals, only: only || undefined, meant, warned: new Set(), attack: needs === "attack" ? attack : undefined, closed: new AbortController(), doubts: new Map(), spans: new Map(), issuedKeys: new Map() };
    const { closed, doubts } = draft;
    closed.signal.onabort = () => doubts.forEach((known, id) => warn(id, known));
    show(byId("order-title"), needs === "attack" ? `${verb}${isUndo ? " the release or dismissal of" : ""} ${attack} on ${words.victim({ victim: prefix || null })}` : only ? `${verb} only “${only}”` : verb);
    show(byId("order-effect"), only ? RELEASE_OF_ONE : effect, proposals && proposed(proposals));
    show(byId("order-give"), verb);
    show(byId("order-lasts"), only ? "Withhold it from open attacks for" : timeLabel);
    show(byId("order-error"));
    field("give").ariaDisabled = null;
    const spans = SPANS_S.map((s) => el("option", { value: s }, words.age(s * 1000)));
    field("for").replaceChildren(el("option", { value: "" }, lasts), ...spans.filter(({ textContent }) => textContent !== lasts));
    [field("prefix").value, field("note").value, field("token").value] = [prefix, "", ""];
    field("by").value = localStorage.getItem("name") ?? "";
    field("prefix").readOnly = Boolean(only);
    offer("prefix", needs === "prefix");
    offer("for", lasts !== undefined);
    showLosses();
    dialog.showModal();
  });

  field("prefix").addEventListener("input", () => {
    draft?.warned.clear();
    showLosses();
  });

  byId("order-cancel").addEventListener("click", () => dialog.close());
  dialog.addEventListener("close", () => {
    // The event comes late, so the next draft may be open.
    if (dialog.open) return;
    draft?.closed.abort();
    // The next person at this tab must not give orders under this one's name.
    field("token").value = "";
  });
  dialog.addEventListener("submit", async (event) => {
    event.preventDefault();
    if (!draft || field("give").ariaDisabled) return;
    /** @param {string} name */
    const given = (name) => (!field(name).disabled && field(name).value.trim()) || undefined;
    const { kind, attack, proposals, only, meant, warned, key, closed, doubts, spans, issuedKeys } = draft;
    const prefix = given("prefix");
    const what = [field("give").textContent, attack ?? prefix, only && `(${only})`].filter(Boolean).join(" ");
    let up_to;
    if (PREVIEWED.includes(kind) && (prefix || kind === "pause")) {
      field("give").ariaDisabled = "true";
      const lost = await preview(cluster, { kind, prefix, only });
      if (closed.signal.aborted) return;
      field("give").ariaDisabled = null;
      // The field may have been edited meanwhile, and only what it shows may be sent.
      if (given("prefix") !== prefix) return;
      if (lost instanceof Refusal) return show(byId("order-error"), lost.message);
      if (kind === "release") up_to = lost.up_to;
      // Only a release is about certain attacks. For the other orders, a campaign would never stop bringing news.
      const unseen = lost.losses.filter(({ text, for_good }) => !warned.has(text) && (kind === "release" || for_good || !warned.size));
      if (unseen.length) {
        const lines = new Set([...unseen, ...lost.losses].map(({ text }) => text));
        lines.forEach((line) => warned.add(line));
        show(byId("order-error"));
        return showLosses([...lines], lost.summary, meant === prefix ? "" : meant);
      }
    }
    const id = `${key} ${prefix}`;
    const order = { kind, attack, key, prefix, only, up_to, proposals, for_s: Number(given("for")) || undefined, by: given("by"), note: given("note") };
    // The tab keeps the token that it reads with, so anybody who sits down at it could order with that.
    const post = { token: given("token") ?? "", body: JSON.stringify(order), cancelled: closed.signal };
    const wasInDoubt = doubts.has(id);
    const tried = new Set(wasInDoubt ? spans.get(id) : []).add(order.for_s);
    spans.set(id, tried);
    localStorage.setItem("name", order.by ?? "");
    field("give").ariaDisabled = "true";
    show(byId("order-error"));
    if (!wasInDoubt) doubts.set(id, `${what}: no server has confirmed the order, though it may have been given.`);
    try {
      // A hub ranks the order as it issues the key, so every try counts as the first.
      if (!issuedKeys.has(id)) issuedKeys.set(id, (await cluster.ask("/v1/admin/orders/key", post)).key);
      /** @type {Order} */
      const recorded = await cluster.ask("/v1/admin/orders", { ...post, body: JSON.stringify({ ...order, key: issuedKeys.get(id) }) });
      doubts.delete(id);
      /** @param {string} other */
      const confirm = (other) => cluster.ask("/v1/admin/orders", { ...post, body: JSON.stringify({ ...order, attack: other }) });
      const lack = kind === "confirm" && attack ? await confirmElsewhere(cluster, attack, confirm) : "";
      const late = closed.signal.aborted ? " It had left before it was cancelled." : "";
      const end = recorded.expires_ms ? `${words.date(recorded.expires_ms)} UTC` : "it is released";
      const text = `${what}: order ${recorded.id} is recorded, from ${recorded.by}.${late}`;
      if (tried.size > 1) warn(id, `${text} It was sent with different times, and stands until ${end}.`);
      else if (lack) warn(id, text + lack);
      else follow(cluster, floor, id, text, recorded);
      if (!closed.signal.aborted) dialog.close();
    } catch (error) {
      if (error instanceof ZonesMissed) {
        doubts.set(id, `${what}: ${error.message}`);
        if (closed.signal.aborted) warn(id, `${what}: ${error.message}`);
      }
      if (closed.signal.aborted) return;
      const isToken = error instanceof Refusal && [401, 403].includes(error.status);
      const known = error instanceof ZonesMissed ? error.message : "No server has confirmed the order, though it may have been given.";
      const refused = post.token ? "That token may not give orders." : "You may not give orders without an operator's token.";
      const doubt = `${known} Sending it again is safe.`;
      if (error instanceof Refusal && !wasInDoubt) [doubts, issuedKeys].forEach((kept) => kept.delete(id));
      show(byId("order-error"), isToken ? refused : error instanceof Refusal ? error.message : doubt);
      if (isToken) field("token").select();
      field("give").ariaDisabled = null;
    }
  });
}
