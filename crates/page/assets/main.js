// Wires the page together. Each view is named after the `#`, so links work under any proxy's path.

import { showAttackList } from "./attack-list.js";
import { AttackView } from "./attack-view.js";
import { Attacks } from "./attacks.js";
import { Board } from "./board.js";
import { now, sleep } from "./clock.js";
import { Cluster } from "./cluster.js";
import { showCustomerList } from "./customer-list.js";
import { byId, goTo, show } from "./dom.js";
import { ExplainView } from "./explain-view.js";
import { ExpectedView } from "./expected-view.js";
import { showAlerts, showCluster, showSummary } from "./header.js";
import { MitigationView } from "./mitigation-view.js";
import { Mitigation } from "./mitigation.js";
import { showNotices } from "./notices.js";
import { pollUnconfirmed, showUnconfirmed } from "./open-unconfirmed.js";
import { takeOrders } from "./order.js";
import { isInContact } from "./poll.js";
import { RegionPanel } from "./region.js";
import { RoutersView } from "./routers-view.js";
import { Routers } from "./routers.js";
import { SearchView } from "./search-view.js";
import { askForToken, showAccess, takeTokens } from "./sign-in.js";
import { TrafficView } from "./traffic-view.js";
import { offerRoster, pollTrial } from "./trial.js";
import { UnconfirmedList } from "./unconfirmed-list.js";
import { showWall } from "./wall.js";

const DRAW_MS = 40;

const board = new Board();
const attacks = new Attacks();
const mitigation = new Mitigation();
const cluster = new Cluster(board, attacks, mitigation.standing, askForToken);
/** @type {Floor} */
const floor = { attacks, mitigation, routers: new Routers(), time: () => now().mono + attacks.offset };
/** @type {RegionPanel | undefined} */
let panel;
let newestSeq = 0;
let restores = 0;
let wasInContact = true;
let wasRefused = false;
let hasUnconfirmed = false;
/** @type {HTMLElement | undefined} where the keyboard last was on the wall */
let place;

/** @returns {View | undefined} none for the wall */
function chosenView() {
  const [, name, id = "", search] = /^#\/(\w+)\/?([^?]*)\??(.*)$/.exec(location.hash) ?? [];
  const query = new URLSearchParams(search);
  if (name === "attack") return new AttackView(floor, id);
  if (name === "search") return new SearchView(floor, query);
  if (name === "explain") return new ExplainView(query.get("address") ?? "");
  if (name === "unconfirmed") return new UnconfirmedList(floor, query);
  if (name === "traffic") return new TrafficView(floor, query);
  if (name === "expected") return new ExpectedView(floor);
  if (name === "routers") return new RoutersView(floor, query.get("region"));
  return name === "mitigation" ? new MitigationView(floor) : undefined;
}

/** @param {boolean} movesFocus */
async function turn(movesFocus) {
  const view = (floor.view = chosenView());
  [byId("floor").hidden, byId("view").hidden, byId("search").hidden] = [Boolean(view), !view, !(view instanceof SearchView)];
  byId("traffic").hidden = !(view instanceof TrafficView);
  for (const link of byId("views").querySelectorAll("a")) {
    link.ariaCurrent = String(link.hash ? location.hash.startsWith(link.hash) : !view);
  }
  byId("view-body").replaceChildren();
  draw();
  drawLists();
  if (movesFocus && !(view instanceof SearchView && byId("search").contains(document.activeElement))) {
    if (panel) goTo(byId("region"));
    else (view ? byId("view-title") : place)?.focus();
  }
  while (view?.poll && floor.view === view) await Promise.all([view.poll(cluster).catch(reportError), sleep(100)]);
}

function draw() {
  const isBack = wasRefused && !cluster.isRefused;
  showAccess((wasRefused = cluster.isRefused));
  if (wasRefused) return;
  if (isBack) return void turn(false);
  // Read a draw ahead, so that the draw that shows a lease's end is not late.
  const { mono, wall } = now();
  const readings = board.read({ mono: mono + DRAW_MS, wall: wall + DRAW_MS });
  const selected = readings.find(({ region }) => `#${region}` === location.hash) ?? readings.find(({ region }) => `#${region}` === location.hash.toLowerCase());
  hasUnconfirmed = readings.some(({ unconfirmed }) => unconfirmed.length);
  const isRestored = restores !== board.restores;
  if (panel?.region !== selected?.region || isRestored) panel = selected && new RegionPanel(selected.region);
  restores = board.restores;
  byId("restored").hidden = !restores;
  byId("region").hidden = !selected;
  newestSeq = selected?.seq ?? 0;
  if (selected) panel?.show(selected, floor);
  if (!floor.view) showWall(readings, floor, selected?.region ?? "");
  showSummary(readings, floor.view?.title);
  showCluster(cluster.view, cluster.followed);
  const isAstray = !floor.view && !selected && location.hash && readings.length > 0;
  show(byId("astray"), isAstray && `There is no ${location.hash.startsWith("#/") ? "view" : "region"} ${location.hash.slice(1)}. This is the whole wall.`);
  if (isRestored) turn(false);
  if (wasInContact !== isInContact()) drawLists();
}

function drawLists() {
  if (cluster.isRefused) return;
  wasInContact = isInContact();
  showAlerts(floor, cluster.view);
  showNotices();
  if (!floor.view) return [showCustomerList, showAttackList, showUnconfirmed].forEach((showList) => showList(floor, panel?.region ?? ""));
  const body = floor.view.draw();
  show(byId("view-title"), floor.view.title);
  if (body) show(byId("view-body"), ...body);
}

/**
 * @param {number} ms
 * @param {() => Promise<void> | undefined} job
 */
async function every(ms, job) {
  for (;;) await Promise.all([job()?.catch(reportError), sleep(ms)]);
}

byId("older").addEventListener("click", () => panel?.turn(-1, newestSeq));
byId("newer").addEventListener("click", () => panel?.turn(1, newestSeq));
byId("to-attacks").addEventListener("click", () => goTo(byId("attacks")));
document.addEventListener("click", ({ target }) => {
  if (!(target instanceof HTMLElement)) return;
  if (byId("view").contains(target)) floor.view?.onClick?.(cluster, target);
  if (panel) panel.cell = target.dataset["cell"] ?? panel.cell;
});
document.addEventListener("keydown", ({ key, target }) => {
  if (document.querySelector("dialog[open]") || target instanceof HTMLInputElement) return;
  if (key === "Escape" && location.hash) location.hash = "";
});
document.addEventListener("visibilitychange", draw);
byId("floor").addEventListener("focusin", ({ target }) => (place = /** @type {HTMLElement} */ (target)));
addEventListener("hashchange", () => turn(true));
takeTokens(cluster);
takeOrders(cluster, floor);
offerRoster(cluster);
setInterval(draw, DRAW_MS);
setInterval(drawLists, 250);
turn(true);

every(1000, () => cluster.refreshView());
every(1000, () => pollTrial(cluster));
every(2000, () => cluster.checkLedger());
every(100, () => attacks.poll(cluster));
every(1000, () => attacks.pollLargest(cluster));
every(100, () => floor.mitigation.poll(cluster));
every(100, () => (floor.view ? undefined : pollUnconfirmed(cluster, hasUnconfirmed, panel?.region ?? "")));
every(1000, () => floor.routers.pollUnheard(cluster));
every(1000, () => floor.routers.pollCoverage(cluster));
every(250, () => floor.routers.pollNames(cluster));
every(100, () => panel?.pollVantages(cluster));
every(250, () => panel?.pollGauges(cluster));
every(100, () => panel?.pollHistory(cluster, newestSeq));
cluster.follow(0);
cluster.follow(1);
