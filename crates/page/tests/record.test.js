// On a real deployment, the search agrees with what the wall has shown, and lists nothing that did not happen.

import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { reads, record } from "./browser.js";
import { startSite } from "./site.js";

const limit = { timeout: 600_000 };
const RULES = 'allow = ["10.0.0.0/16"]\n[output.scrubber]\nkind = "command"\nprogram = "/bin/true"\n';

const shows = (page, selector, text) => page.locator(selector, { hasText: text }).first().waitFor();
const go = (page, hash) => page.evaluate((hash) => (location.hash = hash), hash);

async function start(t, more = {}) {
  const site = await startSite((stop) => t.after(stop), { regions: ["ams"], size: 8, customers: ["acme"], rules: RULES, ...more });
  const page = await site.browser.newPage({ viewport: { width: 1600, height: 900 } });
  page.setDefaultTimeout(90_000);
  while (!(await page.goto(site.direct).then((answer) => answer.ok(), () => false))) await page.waitForTimeout(200);
  await page.fill("#token", site.readToken);
  await page.keyboard.press("Enter");
  await reads(page, "ams", "clear");
  return { site, page };
}

test("a search gives the peak that the wall last showed", limit, async (t) => {
  const { site, page } = await start(t);
  const peaks = await record(page, "#attacks [data-heading=peak]");
  const flood = { vector: "ntp", victim: "10.0.0.77", routers: site.routers, samples: 500, backlogMs: 80 };
  site.floods.add(flood);
  await reads(page, "ams", "attack");
  // Each rise is a minor one, and the last comes after many. None falls in the last seconds, where only the end could tell of it.
  for (const samples of [...Array.from({ length: 18 }, (_, k) => 500 + k), 595, 500, 500]) {
    flood.samples = samples;
    await sleep(2000);
  }
  site.floods.delete(flood);
  await reads(page, "ams", "clear");

  const last = (await peaks()).at(-1);
  await go(page, "#/search");
  const found = await page.locator("#view [data-heading=peak]", { hasText: "Gbit" }).last().textContent();
  const sure = (text) => Number((/([\d.]+) Gbit\/s sure/.exec(text) ?? /([\d.]+) Gbit/.exec(text))[1]);
  // A rise of under 5% gets no verdict, and each figure is rounded to three digits.
  t.diagnostic(`${last}, and then ${found}`);
  assert.ok(sure(last) <= sure(found) && sure(found) <= 1.06 * sure(last));
});

test("an attack that is recorded late is not among the unconfirmed floods", limit, async (t) => {
  const { site, page } = await start(t);
  for (const server of site.servers.slice(1)) server.kill("SIGSTOP");
  const [flood, lie] = ["10.0.0.77", "10.0.9.9"].map((victim) => ({ vector: "ntp", victim, routers: site.routers.slice(0, 1), samples: 300 }));
  site.floods.add(flood).add(lie);
  await sleep(4000);
  flood.routers = site.routers;
  await sleep(15_000);
  for (const server of site.servers) server.kill("SIGCONT");
  await reads(page, "ams", "attack");
  await go(page, "#/search");
  await shows(page, "#view a.victim", "10.0.0.77");
  await page.locator("#unconfirmed", { hasText: "10.0.9.9", hasNotText: "10.0.0.77" }).waitFor();
});

test("a search names no unwatched time after one collector of a pair was down", limit, async (t) => {
  const { site, page } = await start(t, { twins: true });
  await sleep(10_000);
  const gaps = await record(page, "#unwatched");
  site.collector.kill("SIGKILL");
  await once(site.collector, "exit");
  await go(page, `#/search?since=${Date.now()}`);
  await sleep(8000);
  site.startCollector(6343);
  for (let searches = 0; searches < 20; searches++) {
    await sleep(1000);
    await page.getByRole("button", { name: "Search" }).click();
    await shows(page, "#view [role=status]", /No (recorded )?attack matches/);
  }
  assert.deepEqual(await gaps(), []);
});
