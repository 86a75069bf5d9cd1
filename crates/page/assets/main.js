// Wires the page together.

import { Attacks } from "./attacks.js";
import { Board } from "./board.js";
import { now, sleep } from "./clock.js";
import { Cluster } from "./cluster.js";
import { byId } from "./dom.js";
import { RegionPanel } from "./region.js";
import { showCluster, showWall } from "./wall.js";

const DRAW_MS = 40;

const login = /** @type {HTMLDialogElement} */ (byId("login"));
const token = /** @type {HTMLInputElement} */ (byId("token"));
const board = new Board();
const attacks = new Attacks();
const cluster = new Cluster(board, attacks, askForToken);
/** @type {RegionPanel | undefined} */
let panel;
let newestSeq = 0;
let restores = 0;

function askForToken() {
  if (login.open) return;
  byId("refused").hidden = !cluster.token;
  login.showModal();
  token.select();
}

function draw() {
  // Read a draw ahead, so that the draw that shows a lease's end is not late.
  const { mono, wall } = now();
  const readings = board.read({ mono: mono + DRAW_MS, wall: wall + DRAW_MS });
  const selected = readings.find(({ region }) => `#${region}` === location.hash);
  if (panel?.region !== selected?.region || restores !== board.restores) panel = selected && new RegionPanel(selected.region);
  restores = board.restores;
  byId("restored").hidden = !restores;
  byId("region").hidden = !selected;
  newestSeq = selected?.seq ?? 0;
  if (selected) panel?.show(selected);
  showWall(readings, attacks, selected?.region ?? "");
  showCluster(cluster.view, cluster.followed);
}

/**
 * @param {number} ms
 * @param {() => Promise<void> | undefined} job
 */
async function every(ms, job) {
  for (;;) await Promise.all([job()?.catch(reportError), sleep(ms)]);
}

cluster.token = sessionStorage.getItem("token") ?? "";
login.addEventListener("close", () => {
  cluster.token = token.value.trim();
  sessionStorage.setItem("token", cluster.token);
});
byId("older").addEventListener("click", () => panel?.turn(-1, newestSeq));
byId("newer").addEventListener("click", () => panel?.turn(1, newestSeq));
byId("cells").addEventListener("click", ({ target }) => {
  if (panel && target instanceof HTMLElement) panel.cell = target.dataset["cell"] ?? panel.cell;
});
document.addEventListener("visibilitychange", draw);
setInterval(draw, DRAW_MS);
setInterval(() => attacks.show(panel?.region ?? ""), 250);

every(1000, () => cluster.refreshView());
every(2000, () => cluster.checkLedger());
every(100, () => attacks.poll(cluster));
every(250, () => attacks.pollNames(cluster));
every(2000, () => panel?.pollVantages(cluster));
every(250, () => panel?.pollGauges(cluster));
every(100, () => panel?.pollHistory(cluster, newestSeq));
cluster.follow(0);
cluster.follow(1);
