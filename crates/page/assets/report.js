// The page for one customer. It asks only what a customer's token may, and only of the server that it came from.

import { sleep } from "./clock.js";
import { byId, el, show } from "./dom.js";
import { OwnAttackView, PeriodView } from "./report-views.js";
import { askForToken, showAccess, takeTokens } from "./sign-in.js";

const ANSWER_MS = 30_000;
const form = /** @type {HTMLFormElement} */ (byId("search"));
const field = (/** @type {string} */ name) => /** @type {HTMLInputElement} */ (form.elements.namedItem(name));

/** The server's own words for why it will not answer. */
class Refusal extends Error {}

const server = {
  token: "",
  isRefused: false,

  /** @param {string} path */
  async fetch(path) {
    const { token } = this;
    const headers = new Headers(token ? { Authorization: `Bearer ${token}` } : {});
    const response = await fetch(`.${path}`, { headers, signal: AbortSignal.timeout(ANSWER_MS), cache: "no-store" });
    if (token === this.token && response.status < 500) this.isRefused = response.status === 401;
    if (response.ok) return response;
    const { code, error } = await response.json();
    if (response.status === 401 && token === this.token) askForToken(Boolean(token), code === "expired" ? error : undefined);
    throw response.status < 500 ? new Refusal(error) : new Error(error);
  },
  /** @param {string} path */
  async ask(path) {
    return (await this.fetch(path)).json();
  },
  /** @param {string} path */
  get(path) {
    return this.ask(path).catch(() => undefined);
  },
  /** @param {string} path */
  getFile(path) {
    return this.fetch(path).then((answer) => answer.blob()).catch(() => undefined);
  },
};

/** @type {PeriodView | OwnAttackView} */
let view;
let trouble = "";

async function turn() {
  const query = new URLSearchParams(location.hash.slice(1));
  const attack = query.get("attack");
  const own = (view = attack ? new OwnAttackView(attack) : new PeriodView(query));
  field("customer").value = query.get("customer") ?? "";
  for (const name of ["since", "until"]) field(name).valueAsNumber = 60_000 * Math.floor(Number(query.get(name) ?? NaN) / 60_000);
  [form.hidden, trouble] = [Boolean(attack), ""];
  while (view === own) {
    const failure = await own.poll(server).then(() => undefined, (error) => error);
    if (view !== own) return;
    trouble = !failure ? "" : failure instanceof Refusal ? `${failure.message}.` : "The server does not answer, so this may be out of date. Trying again.";
    // Only a customer's token gets a report without giving a name.
    byId("whose").hidden = !query.has("customer") && !(failure instanceof Refusal);
    if (server.isRefused) return;
    await sleep(failure ? 2000 : own.pauseMs);
  }
}

function draw() {
  byId("sign-in").hidden = Boolean(server.token) && !server.isRefused;
  showAccess(server.isRefused);
  if (server.isRefused) return;
  document.title = `${view.title} · Floodwatch`;
  show(byId("view-title"), view.title);
  show(byId("view-body"), el("div", {}, trouble && el("p", { class: "advisory", role: "alert" }, trouble)), ...view.draw(!trouble));
}

form.addEventListener("submit", (event) => {
  event.preventDefault();
  const times = ["since", "until"].filter((name) => field(name).value).map((name) => [name, String(field(name).valueAsNumber)]);
  const customer = field("customer").value.trim();
  location.hash = String(new URLSearchParams([...(customer ? [["customer", customer]] : []), ...times]));
});
document.addEventListener("click", ({ target }) => {
  const id = target instanceof HTMLElement && target.id;
  if (id === "download-samples" && view instanceof OwnAttackView) view.downloadSamples(server);
  if (id === "sign-in") askForToken(false);
  if (id === "print") print();
});
takeTokens(server);
byId("login").addEventListener("submit", turn);
addEventListener("hashchange", turn);
turn();
setInterval(draw, 250);
