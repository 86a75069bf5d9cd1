// Scripted servers, and a page whose clocks are under the test's control.

import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import { after } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { draw, launch, tile } from "./browser.js";

const TYPES = { js: "text/javascript", css: "text/css", svg: "image/svg+xml", html: "text/html" };
export const SERVER_TIME = 1_800_000_000_000;
const browser = await launch();
after(() => browser.close());

/** Two servers that say only what the test tells them to, and a page whose clocks stand still. */
export async function open(t, { token, host = "127.0.0.1", browserTime = SERVER_TIME, atLoad } = {}) {
  const streams = [];
  let serverTime = SERVER_TIME;
  const world = { attacks: [], unconfirmed: [], vantages: [], coverage: {}, diversions: [], waiting: [], past: [], orders: [], controllers: [], summary: "", losses: [], prefixes: [], offered_bps: [], discarded_bps: [], leaking: [], historyFails: false, ...atLoad };
  const servers = [0, 1].map((index) =>
    createServer(async (request, response) => {
      response.setHeader("Access-Control-Allow-Origin", "*").setHeader("Access-Control-Allow-Headers", "Authorization");
      if (!request.url.startsWith("/v1/")) {
        const file = request.url === "/" ? "/index.html" : request.url;
        const body = await readFile(new URL(`../assets${file}`, import.meta.url));
        return response.setHeader("Content-Type", TYPES[file.split(".").pop()]).end(body);
      }
      if (request.method === "OPTIONS") return response.end();
      if (token && request.headers.authorization !== `Bearer ${token}`) return response.writeHead(401).end();
      if (request.url.includes("/verdicts") && world.historyFails) return response.writeHead(503).end();
      // A status, what to say in the place of `world`, or null for no answer.
      const own = world.answer?.(new URL(request.url, base(index)), index, request);
      if (own === null) return;
      if (request.url === "/v1/stream?updates=true&orders=true") return (streams[index] = response).flushHeaders();
      if (typeof own === "number") return response.writeHead(own).end('{"error": "refused"}');
      if (own?.code) return response.writeHead(503).end(JSON.stringify(own));
      const views = servers.map((_, k) => ({ name: `s${k}`, api: base(k), member: true, reachable: true, ready: true }));
      const answer = { cluster: "test", server: `s${index}`, servers: views, now_ms: serverTime, regions: [], verdicts: [], cells: [], key: "issued", ...world, ...own };
      response.end(JSON.stringify(answer));
    }).listen(0, "127.0.0.1"),
  );
  const base = (index) => `http://${host}:${servers[index].address().port}`;
  await Promise.all(servers.map((server) => once(server, "listening")));
  const profile = await browser.newContext();
  const page = await profile.newPage();
  t.after(async () => {
    await profile.close();
    for (const server of servers) server.close().closeAllConnections();
  });
  await page.clock.install({ time: browserTime - 60_000 });
  await page.clock.pauseAt(browserTime);
  await page.goto(base(0));

  let marker = 0;
  /** Returns once the page has taken the status in, which a marker region sent along with it shows. */
  async function say(index, status, seq, { lease = 1000, verdict, orderChanges, ledger = "first", beside = [], ...more } = {}) {
    const region = { region: "eu", status, seq, epoch: seq, reason: null, alarm_open: status === "attack", valid_until_ms: serverTime + lease, ...more };
    const mark = { ...region, region: `marker${++marker}` };
    const others = beside.map((name) => ({ ...region, region: name }));
    const statuses = { regions: [region, ...others, mark], now_ms: serverTime, ledger };
    const orders = orderChanges ?? { slot: marker, whole: true, standing: world.orders, ended: [] };
    streams[index].write(`event: update\ndata: ${JSON.stringify({ verdicts: verdict ? [verdict] : [], statuses, orders })}\n\n`);
    do await draw(page);
    while (!(await tile(page, mark.region).count()));
  }
  const connected = () => until(() => streams[0] && streams[1]);
  async function until(holds) {
    while (!(await holds())) {
      t.signal.throwIfAborted();
      await Promise.all([page.clock.runFor(20), sleep(30)]);
      serverTime += 20;
    }
  }
  /** A newer tab takes the streams, so `page` hears them second hand. */
  async function openAnotherTab() {
    streams.length = 0;
    await (await profile.newPage()).goto(base(0));
    await connected();
  }
  /** On the servers too, or their next status would be late, and the page would leave them. */
  async function pass(ms) {
    serverTime += ms;
    await page.clock.runFor(ms);
  }
  return { page, world, pass, say, until, connected, openAnotherTab, changeToken: (next) => (token = next) };
}
