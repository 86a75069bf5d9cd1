// Thousands of victims and routes: against scripted servers.

import assert from "node:assert/strict";
import { test } from "node:test";
import { assertFitsAPhone, tile } from "./browser.js";
import { ATTACK, ROUTE, limit, start } from "./stage.js";

const host = (net, k) => `10.${net}.${k >> 8}.${k & 255}/32`;
const floods = (customer, net, count, bps, more) =>
  Array.from({ length: count }, (_, k) => ({ ...ATTACK, id: `eu-${net}-${k + 1}`, customer, victim: host(net, k), vectors: ["ntp"], bps, peak_bps: bps, ...more?.(k) }));
const RULE = { ...ROUTE, action: "flowspec", rule: "discard udp from port 123 over 300 bytes" };
const column = (page, list, heading) => page.locator(`${list} td[data-heading="${heading}"]`).allInnerTexts();

/** A customer with many small floods, one with a single large one, one whose floods all wait for a person, and five others. */
function campaign(t) {
  const attacks = [
    ...floods("cable", 1, 600, 1e9, (k) => (k === 7 ? { vectors: ["syn"], began_ms: ATTACK.began_ms + 1 } : {})),
    ...floods("bank", 2, 1, 237e9),
    ...floods("cable two", 3, 150, 1.2e9),
    ...[4, 5, 6, 7, 8].flatMap((net) => floods(`<b>shop ${net}</b>`, net, 1, net * 1e6)),
  ];
  const waiting = attacks.filter(({ customer }) => customer === "cable two").map(({ id, victim }) => ({ ...ROUTE, prefix: victim, state: "proposed", attacks: [id] }));
  const protection = Object.fromEntries(attacks.map(({ id, customer, vectors }) => [id, customer === "cable" && vectors[0] === "ntp" ? "whole" : "none"]));
  return start(t, { attacks, waiting, protection, diversions: [{ ...RULE, prefix: "10.1.0.0/22", attacks: ["eu-1-600"], merged_for: ["ntp"] }] });
}

test("the wall ranks customers, and counts the floods that are not mitigated", limit, async (t) => {
  const { page, shows, say, until } = await campaign(t);
  await shows("#customers tr", /^cable600600 Gbit\/s1\d+\./);
  assert.deepEqual(await column(page, "#customers", "customer"), ["cable", "bank", "cable two", "<b>shop 8</b>", "<b>shop 7</b>"]);
  assert.deepEqual(await column(page, "#customers", "not mitigated"), ["1", "1", "150", "1", "1"]);
  assert.equal(await page.locator("#customers a").nth(1).getAttribute("href"), "#/attack/eu-2-1");
  await say(0, "attack", 1);
  assert.match(await tile(page, "eu").innerText(), /599 of 756 mitigated/);
  assert.equal((await column(page, "#attacks", "victim"))[5], "10.2.0.0");

  await page.locator("#customers").getByRole("button", { name: "cable", exact: true }).click();
  await shows("#attacks-title", "600 found, 1 to 100");
  assert.equal(await page.inputValue("#attacks input"), "customer:cable");
  await page.locator("#customers").getByRole("button", { name: "Next" }).click();
  await until(async () => (await column(page, "#customers", "customer")).length === 3);
  await page.setViewportSize({ width: 360, height: 780 });
  await assertFitsAPhone(page);
});

test("the open attacks can be filtered, sorted and paged from the top", limit, async (t) => {
  const { page, shows, until } = await campaign(t);
  const begins = (...victims) => until(async () => `${(await column(page, "#attacks", "victim")).slice(0, victims.length)}` === `${victims}`);
  await shows("#attacks .chip", "proposed");
  await page.locator("#attacks").getByRole("button", { name: "Next" }).click();
  await shows("#attacks-title", "101 to 200");
  assert.ok((await page.locator("#attacks").evaluate((list) => list.scrollTop)) < 40);

  await page.selectOption("#attacks select", "newest");
  await begins("10.1.0.7");
  await page.selectOption("#attacks select", "victim");
  await begins("10.1.0.0", "10.1.0.1", "10.1.0.2");
  for (const [filter, found] of [["10.1.0.1", 1], ["10.1.1.0/25", 128], ["Cable SYN", 1], ["proposed", 150], ["nobody", 0]]) {
    await page.fill("#attacks input", filter);
    await shows("#attacks-title", `756 open attacks${found} found`);
    assert.equal(await page.evaluate(() => document.activeElement.value), filter);
    await page.fill("#attacks input", "");
    await shows("#attacks-title", "756 open attacks1 to 100");
  }
});

test("every one of thousands of routes can be found", limit, async (t) => {
  const routes = Array.from({ length: 1200 }, (_, k) => ({ ...ROUTE, prefix: host(1, k), customer: k % 2 ? "odd" : "even", since_ms: k }));
  const { page, shows, go, until } = await start(t, { diversions: [...routes, { ...RULE, prefix: "10.1.4.0/22", since_ms: 0 }] });
  const has = (holds) => until(async () => holds(await column(page, "#diversions", "prefix")));
  await go("#/mitigation");
  await shows("#diversions", /In force \(1,201\).*1 to 100/);
  await page.getByRole("button", { name: "Next" }).click();
  await has((prefixes) => prefixes[0] === host(1, 100) && prefixes.length === 100);
  await page.selectOption("#diversions select", "newest");
  await has((prefixes) => prefixes[0] === host(1, 1199));
  await page.fill("#diversions input", "10.1.4.170");
  await has((prefixes) => `${prefixes}` === "10.1.4.170/32,10.1.4.0/22");
  await page.fill("#diversions input", "customer:odd");
  await shows("#diversions", "600 found");
  await page.setViewportSize({ width: 360, height: 780 });
  await assertFitsAPhone(page);
});
