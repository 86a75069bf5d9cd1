// Wires the page together.

import { Board, DRAW_MS } from "./board.js";
import { now, sleep } from "./clock.js";
import { Cluster } from "./cluster.js";
import { byId } from "./dom.js";
import { RegionPanel } from "./region.js";
import { showCluster, showWall } from "./wall.js";

const login = /** @type {HTMLDialogElement} */ (byId("login"));
const token = /** @type {HTMLInputElement} */ (byId("token"));
const board = new Board();
const cluster = new Cluster(board, askForToken);
/** @type {RegionPanel | undefined} */
let panel;
let newestSeq = 0;

function askForToken() {
  if (login.open) return;
  byId("refused").hidden = !cluster.token;
  login.showModal();
  token.select();
}

function draw() {
  const readings = board.read(now());
  const selected = readings.find(({ region }) => `#${region}` === location.hash);
  if (panel?.region !== selected?.region) panel = selected && new RegionPanel(selected.region);
  byId("region").hidden = !selected;
  newestSeq = selected?.seq ?? 0;
  if (selected) panel?.show(selected);
  showWall(readings, selected?.region ?? "");
  showCluster(cluster.view, cluster.followed);
}

/** Fetches the evidence of the alarms that opened before this page was listening. */
async function fetchOpenAlarms() {
  const missing = board.read(now()).filter(({ seq, alarmOpen, verdict }) => seq > 0 && alarmOpen && !verdict);
  for (const { region, seq } of missing) {
    /** @type {{verdicts: Verdict[]} | undefined} */
    const page = await cluster.get(`/v1/regions/${region}/verdicts?after=${seq - 1}&limit=1`);
    page?.verdicts.forEach((verdict) => board.addVerdict(verdict));
  }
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

every(1000, () => cluster.refreshView());
every(250, fetchOpenAlarms);
every(250, () => panel?.pollGauges(cluster));
every(100, () => panel?.pollHistory(cluster, newestSeq));
cluster.follow(0);
cluster.follow(1);
