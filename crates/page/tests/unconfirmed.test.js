// A flood through one router, on the wall, in the command and in messages, from a real deployment. The tests follow each other.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { json } from "node:stream/consumers";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { assertFitsAPhone, reads } from "./browser.js";
import { startSite } from "./site.js";

const limit = { timeout: 180_000 };
const messages = [];
const inbox = createServer(async (request, response) => response.end(void messages.push(await json(request)))).listen(0, "127.0.0.1");
await once(inbox, "listening");
after(() => inbox.close().closeAllConnections());
const notify = `[notify.noc]\nkind = "webhook"\nurl = "http://127.0.0.1:${inbox.address().port}"\n`;
const rules = `allow = ["10.0.0.0/16"]\n[output.edge]\nkind = "command"\nprogram = "/bin/true"\n${notify}`;
const site = await startSite(after, { regions: ["ams"], size: 4, customers: ["acme"], rules });
site.startTwinController();
const page = await site.browser.newPage();
page.setDefaultTimeout(90_000);
const errors = [];
page.on("pageerror", (error) => errors.push(error));
after(() => assert.deepEqual(errors, []));

const floodwatch = (line) => site.floodwatch(`${line} --config site/admin.toml`);
const rows = (text) => page.locator("#open-unconfirmed tr", { hasText: text });
const told = () => messages.filter(({ title }) => title.includes("10.0.0.77")).map(({ title }) => title);
const flood = { vector: "ntp", victim: "10.0.0.77", routers: [site.routers[2]], samples: 600 };
const forged = Array.from({ length: 6 }, (_, k) => ({ vector: "ntp", victim: `10.0.${40 * k + 20}.1`, routers: [site.routers[0]], samples: 900 }));

async function until(t, holds) {
  while (!holds()) await sleep(100, null, { signal: t.signal });
}

test("it gets a row and a message beside a liar's larger floods, and nothing is diverted", limit, async (t) => {
  await page.addInitScript((token) => location.protocol.startsWith("http") && sessionStorage.setItem("token", token), site.readToken);
  while (!(await page.goto(site.proxied).catch(() => undefined))?.ok()) await sleep(200);
  await reads(page, "ams", "clear");
  await until(t, () => JSON.parse(floodwatch("diversions --json")).controllers.filter(({ up }) => up).length === 2);
  const began = performance.now();
  [...forged, flood].forEach((own) => site.floods.add(own));
  await rows(/^10\.0\.0\.77acmeNTP[\d.]+ Gbit\/s.*noneDivertamsedge3\.ams $/).waitFor();
  t.diagnostic(`the row after ${Math.round(performance.now() - began)} ms`);
  await page.locator("#open-unconfirmed p", { hasText: /^edge1\.ams shows \d+ more floods/ }).waitFor();
  assert.equal(await rows("edge1.ams").count(), 3);
  assert.match(floodwatch("unconfirmed --open"), /10\.0\.0\.77\/32 +acme +ntp +ams .*edge3\.ams\n[^]*edge1\.ams shows \d+ more floods/);
  await until(t, () => told().length);
  t.diagnostic(`the message after ${Math.round(performance.now() - began)} ms`);
  assert.match(told()[0], /^Unconfirmed flood: ntp on 10\.0\.0\.77\/32 \(acme\) in ams through edge3\.ams, .*Gbit/);
  assert.deepEqual(JSON.parse(floodwatch("diversions --json")).diversions, []);
  await page.setViewportSize({ width: 360, height: 700 });
  await assertFitsAPhone(page);
  await page.setViewportSize({ width: 1280, height: 720 });
});

test("its row diverts it, and twin controllers tell of it and of its end once", limit, async (t) => {
  await page.getByRole("button", { name: "Divert 10.0.0.77" }).click();
  await page.fill("#order-token", site.noorsToken);
  await page.click("#order-give");
  await rows(/10\.0\.0\.77.*divertedams/).waitFor();
  site.floods.clear();
  await page.locator("#open-unconfirmed").waitFor({ state: "hidden" });
  await until(t, () => told().length > 1);
  // The younger controller has dropped its copies once nothing waits for either.
  await until(t, () => JSON.parse(floodwatch("diversions --json")).controllers.every(({ outputs }) => outputs.every(({ queued }) => !queued)));
  assert.deepEqual(told().map((title) => title.split(":")[0]), ["Unconfirmed flood", "Unconfirmed flood has ended"]);
});

test("the page and the command explain a calm host, an unconfirmed flood and an attack", limit, async (t) => {
  const shows = (text) => page.locator("#view", { hasText: text }).waitFor();
  const victim = "10.0.0.9";
  const own = { vector: "syn", victim, routers: [site.routers[1]], samples: 100 };
  site.floods.add({ vector: "web", victim, routers: site.routers, samples: 10 }).add(own);
  await page.locator("#open-unconfirmed").getByRole("link", { name: victim }).click();
  await shows(/has an unconfirmed flood.*\(acme\).*In cell ams of ams.*TCP SYN, at all routers.*too few routers show it.*TCP downloads/);
  own.routers = site.routers;
  await shows(/is under attack.*TCP SYN.*It is an attack.*Its latest attacks.*open/);
  const text = floodwatch(`explain ${victim}`);
  t.diagnostic(text);
  assert.match(text, /^10\.0\.0\.9 is under attack[^]*^TCP SYN +[\d.]+ Mpps.* \d+% +It is an attack/m);
  if (process.env.SCREENSHOT) await page.screenshot({ path: process.env.SCREENSHOT });
  await page.setViewportSize({ width: 360, height: 700 });
  await assertFitsAPhone(page);
  site.floods.delete(own);
  await shows(/is not under attack.*Its latest attacks.*SYN, .* routers of a cell/);
  assert.equal(JSON.parse(floodwatch(`explain ${victim} --json`)).finding, "no-attack");
  for (const [address, answer] of [["<b>x", /"<b>x" is not one address/], ["192.0.2.1", /lies in no listed prefix/]]) {
    await page.fill("#explain-address", address);
    await page.keyboard.press("Enter");
    await shows(answer);
  }
});
