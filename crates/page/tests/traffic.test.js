// A customer's traffic, attacks and what was done, on the page and in the commands, from a real deployment. The tests follow each other.

import assert from "node:assert/strict";
import { once } from "node:events";
import { existsSync, readdirSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { assertFitsAPhone, reads } from "./browser.js";
import { startSite } from "./site.js";

const limit = { timeout: 180_000 };
const rules = `allow = ["10.0.0.0/16"]\n[[policy]]\naction = "flowspec"\n[output.edge]\nkind = "command"\nprogram = "/bin/true"\n`;
const MARKUP = "<i>b&nk</i>";
const site = await startSite(after, { regions: ["ams"], size: 4, customers: ["acme", MARKUP], rules, twins: true });
const page = await site.browser.newPage();
page.setDefaultTimeout(90_000);
const errors = [];
page.on("pageerror", (error) => errors.push(error));
after(() => assert.deepEqual(errors, []));

const floodwatch = (line) => site.floodwatch(`${line} --config site/reader.toml`);
const steps = () => JSON.parse(floodwatch("traffic --customer acme --json"));
/** 3 routers, 100 samples a second, 1 in 4,096. The normal traffic adds under a hundredth. */
const isFlooded = (pps) => Math.abs(pps / 1_228_800 - 1) < 0.1;
async function until(condition) {
  while (!condition()) await sleep(500);
}

test("the busiest customer leads to its traffic, its attack and the rule that was sent", limit, async () => {
  await page.addInitScript((token) => location.protocol.startsWith("http") && sessionStorage.setItem("token", token), site.readToken);
  while (!(await page.goto(site.proxied).catch(() => undefined))?.ok()) await sleep(200);
  await reads(page, "ams", "clear");
  site.floods.add({ vector: "ntp", victim: "10.0.0.77", routers: site.routers.slice(0, 3), samples: 100, isDiscarded: true });
  site.floods.add({ vector: "web", victim: "10.0.1.5", routers: site.routers, samples: 5 });
  await page.getByRole("link", { name: "Traffic" }).click();
  await page.locator("#top-hosts tr:nth-child(2)", { hasText: /^10\.0\.0\.77acme4\.\d+ Gbit\/s1\.[123]\d? Mpps$/ }).waitFor();
  await page.locator("#top-customers").getByRole("link", { name: MARKUP }).waitFor();
  assert.match(floodwatch("top --by pps"), /^HOST.*\n10\.0\.0\.77 +acme +[\d.]+ Gbit\/s +1\.\d+ Mpps$/m);
  await page.locator("#top-customers").getByRole("link", { name: "acme" }).click();
  await page.locator("#view-title", { hasText: "Customer acme" }).waitFor();
  await page.locator("#graph rect title", { hasText: /: 1\.[123]\d? Mpps$/ }).first().waitFor({ state: "attached" });
  await page.locator("#report tr", { hasText: /10\.0\.0\.77NTP.*still open.*flowspec 10\.0\.0\.77\/32/ }).waitFor();
  assert.ok(await page.locator("#graph path.attacked").first().evaluate((path) => path.getBBox().width > 1));
  assert.equal(JSON.parse(floodwatch("traffic --step 1d --json")).step_ms, 86_400_000);
  assert.match(floodwatch("traffic --customer ACME --at 1m"), /Gbit\/s +1\.\d+ Mpps +ams-\d+-1 .*10\.0\.0\.77/);
  await page.setViewportSize({ width: 360, height: 700 });
  await page.waitForFunction(() => [...document.querySelectorAll("#view figure svg")].every((chart) => chart.viewBox.baseVal.width < 360));
  await assertFitsAPhone(page);
  await page.setViewportSize({ width: 1280, height: 720 });
  await page.locator("#report").getByRole("link", { name: "10.0.0.77" }).click();
  await page.locator('[data-key="Customer"]').getByRole("link", { name: "acme" }).click();
  await page.locator("#view-title", { hasText: "Customer acme" }).waitFor();
});

test("a link to a customer never asks about 1970, before the page knows the servers' time", limit, async () => {
  const [request] = await Promise.all([page.waitForRequest(/v1\/report/), page.reload()]);
  assert.ok(Number(new URL(request.url()).searchParams.get("since")) > Date.now() - 2 * 3_600_000, request.url());
});

test("another time has no attack, and a misspelt name is no calm customer", limit, async () => {
  await page.locator("#traffic-at").fill("2026-01-05T14:00");
  await page.getByRole("button", { name: "Show" }).click();
  await page.locator("#report", { hasText: "From 2026-01-05 13:30:00 to 2026-01-05 14:30:00 UTC. No attack is on record." }).waitFor();
  await page.locator("#graph", { hasText: "No traffic is on record" }).waitFor();
  await page.locator("#traffic-customer").fill("acne");
  await page.getByRole("button", { name: "Show" }).click();
  await page.locator("#graph .advisory", { hasText: 'no customer named "acne"' }).waitFor();
  assert.equal(await page.locator("#report").textContent(), "");
});

test("neither a twin's death nor a new router leaves a dip, and the record outlasts each server's disk in turn", limit, async () => {
  const first = steps().pps.length;
  site.collector.kill("SIGKILL");
  const host = new URL(site.proxied).hostname;
  writeFileSync(join(site.dir, "new.csv"), `vantage,region,exporter,collectors\n5,ams,192.0.2.5,${host}:6343 ${host}:6344\n`);
  site.floodwatch("routers add --file new.csv --config site/admin.toml");
  await until(() => steps().pps.length >= first + 3);
  const before = steps();
  assert.ok(before.pps.slice(first).every(isFlooded), JSON.stringify(before));
  // No sender is left that holds those steps.
  site.twin.kill("SIGKILL");
  await once(site.twin, "exit");
  const numbers = before.pps.flatMap((pps, k) => (pps === null ? [] : String(before.from_ms / 10_000 + k)));
  const isFiled = (k) => {
    const folder = join(site.dir, `site/data/s${k}/traffic/10s`);
    return existsSync(folder) && numbers.every((number) => readdirSync(folder).includes(number));
  };
  for (const k of [0, 1, 2]) {
    await site.restartServer(k, "traffic");
    await until(() => isFiled(k));
  }
  before.pps.forEach((pps, k) => assert.ok(Math.abs(steps().pps[k] - pps) <= 0.02 * pps, JSON.stringify([before, steps()])));
});
