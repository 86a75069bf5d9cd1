// The page against scripted servers, with the browser's clocks under the test's control.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { assertFitsAPhone, readsNow, record, tile } from "./browser.js";
import { SERVER_TIME, open } from "./scripted.js";

const limit = { timeout: 120_000 };

test("never steps back to an older clear from the other server", limit, async (t) => {
  const { page, say, connected } = await open(t);
  await connected();
  await say(1, "attack", 5);
  await say(0, "clear", 4);
  assert.equal(await readsNow(page, "eu"), "attack");
  await say(1, "unknown", null, { reason: "no quorum", alarm_open: null, valid_until_ms: null });
  assert.equal(await readsNow(page, "eu"), "unknown");
  assert.match(await tile(page, "eu").innerText(), /alarm open\s+no quorum/);
});

for (const [name, hours] of [["right", 0], ["an hour behind", -1], ["an hour ahead", 1]]) {
  test(`a lease lasts at most 1 s when the browser's clock is ${name}`, limit, async (t) => {
    const { page, pass, say, connected } = await open(t, { browserTime: SERVER_TIME + hours * 3_600_000 });
    await connected();
    await say(1, "clear", 2, { lease: 60_000 });
    // A clock that disagrees waits for reports that cannot have queued during a pause of the servers.
    assert.equal(await readsNow(page, "eu"), hours ? "unknown" : "clear");
    await pass(250);
    await say(1, "clear", 2, { lease: 60_000 });
    assert.equal(await readsNow(page, "eu"), "clear");
    await page.clock.runFor(1000);
    assert.equal(await tile(page, "eu").getAttribute("class"), "tile unknown");
  });
}

test("after a sleep, neither the old status nor one that waited in a buffer reads clear", limit, async (t) => {
  const { page, say, connected } = await open(t);
  await connected();
  await say(1, "clear", 2);
  assert.equal(await readsNow(page, "eu"), "clear");
  // A suspended machine: the wall clock moves on, and the monotonic one does not.
  await page.clock.setSystemTime(SERVER_TIME + 600_000);
  assert.equal(await readsNow(page, "eu"), "unknown");
  await say(1, "clear", 2);
  assert.equal(await readsNow(page, "eu"), "unknown");
});

test("a tab that is fed by another never blinks, steps back or outstays a lease", limit, async (t) => {
  const { page, say, connected, openAnotherTab } = await open(t);
  await connected();
  await openAnotherTab();
  await say(0, "attack", 1);
  // A draw may come after any message.
  const drawn = await page.evaluateHandle(async () => {
    const { held } = await navigator.locks.query();
    const drawn = { channels: held.map(({ name }) => new BroadcastChannel(name)), classes: [] };
    const onmessage = () => {
      document.dispatchEvent(new Event("visibilitychange"));
      drawn.classes.push(document.querySelector('[data-region="eu"]').className);
    };
    for (const channel of drawn.channels) channel.onmessage = onmessage;
    return drawn;
  });
  await say(0, "clear", 2, { verdict: { region: "eu", seq: 2, status: "clear" } });
  assert.deepEqual(await drawn.evaluate(({ classes }) => classes), ["tile clear"]);
  await say(1, "attack", 1);
  assert.equal(await readsNow(page, "eu"), "clear");
  await page.clock.runFor(1000);
  assert.equal(await readsNow(page, "eu"), "unknown");
});

test("works without the locks that a browser denies to plain HTTP off loopback", limit, async (t) => {
  const { page, say, connected } = await open(t, { host: "proxy.test" });
  assert.equal(await page.evaluate(() => navigator.locks), undefined);
  await connected();
  await say(1, "clear", 2);
  assert.equal(await readsNow(page, "eu"), "clear");
});

test("asks for the token, and shows a server's words as text", limit, async (t) => {
  const { page, say, connected } = await open(t, { token: "a-token-for-the-test" });
  await page.fill("#token", "a-wrong-one");
  assert.equal(await page.isVisible("#refused"), false);
  await page.keyboard.press("Enter");
  while (!(await page.isVisible("#refused"))) await Promise.all([page.clock.runFor(20), sleep(30)]);
  await page.fill("#token", " a-token-for-the-test ");
  await page.keyboard.press("Enter");
  await connected();
  await say(1, "unknown", 2, { reason: "<img src=x>" });
  assert.match(await tile(page, "eu").innerText(), /<img src=x>/);
});

test("a refused token does not cover the wall while a stream flows", limit, async (t) => {
  const { page, say, pass, connected, changeToken } = await open(t);
  await connected();
  await say(1, "clear", 2);
  changeToken("the-next-token");
  await Promise.all([page.waitForResponse((response) => response.status() === 401), pass(1000)]);
  await say(1, "clear", 2);
  assert.equal(await readsNow(page, "eu"), "clear");
  assert.equal(await page.isVisible("#token"), false);
});

test("shows each open attack, and no bare clear beside an unconfirmed flood", limit, async (t) => {
  const { page, world, say, until, connected } = await open(t);
  await connected();
  await say(0, "clear", 1, { unconfirmed: [{ victim: "198.51.100.9/32", vantages: 1, bps: 5e9 }] });
  assert.match(await tile(page, "eu").innerText(), /^eu\s+⚠ UNCONFIRMED\s+flood on 198\.51\.100\.9$/);
  assert.doesNotMatch(await page.innerText("#summary"), /clear/);

  const flood = { id: "eu-2-1", victim: "203.0.113.7/32", customer: "<b>acme", vectors: ["dns", "ntp"], began_ms: SERVER_TIME - 90_000 };
  const began = { ...flood, pps: 2e6, bps: 1e9, routers: 2, entrances: [7, 8] };
  Object.assign(world, { attacks: [{ ...began, region: "eu", bps: 3e9, peak_bps: 4e9 }], vantages: [{ vantage: 7, name: "edge7.ams" }] });
  await say(0, "attack", 2, { verdict: { region: "eu", seq: 2, status: "attack", began: [began] } });
  assert.match(await tile(page, "eu").innerText(), /1 attack.*\s+DNS \+ NTP on 203\.0\.113\.7/);
  const row = "203.0.113.7|<b>acme|DNS + NTP|3 Gbit/s, 2 Mpps|4 Gbit/s|1 min|not known|Acknowledge|eu|edge7.ams, #8";
  await until(async () => (await page.locator("#attacks td").allInnerTexts()).join("|") === row);
});

test("shows a recovered ledger's new attack without a reload, and keeps the keyboard's place", limit, async (t) => {
  const { page, say, connected } = await open(t);
  await connected();
  await say(0, "clear", 9);
  await tile(page, "eu").focus();
  await say(0, "attack", 3, { ledger: "second" });
  assert.equal(await readsNow(page, "eu"), "attack");
  assert.equal(await page.evaluate(() => document.activeElement.dataset.region), "eu");
  assert.ok(await page.isVisible("#restored"));
});

test("does not call a history empty that it cannot fetch", limit, async (t) => {
  const { page, world, say, until, connected } = await open(t);
  await connected();
  world.historyFails = true;
  await say(0, "clear", 9);
  await tile(page, "eu").click();
  await until(async () => (await page.innerText("#history")).includes("cannot be fetched"));
  assert.doesNotMatch(await page.innerText("#history"), /None yet/);
});

test("shows the verdicts on both sides of those that every server has lost", limit, async (t) => {
  const { page, world, say, until, connected } = await open(t);
  await connected();
  const verdicts = (...seqs) => seqs.map((seq) => ({ seq, epoch: seq, status: "clear", evidence: { targets: [] } }));
  const pages = { 1: { verdicts: verdicts(2, 3) }, 3: { lost: 2, verdicts: verdicts(6, 7, 8, 9) } };
  world.answer = (url) => (url.pathname.endsWith("/verdicts") ? pages[url.searchParams.get("after")] : undefined);
  await say(0, "clear", 9);
  await tile(page, "eu").click();
  await until(async () => (await page.innerText("#history")).includes("Every server has lost 2"));
  assert.deepEqual(await page.locator("#history tr > td:first-child").allInnerTexts(), ["9", "8", "7", "6", "3", "2"]);
});

test("with 600 attacks open, the keyboard stays on its attack, and a route that was ordered counts", limit, async (t) => {
  const { page, world, say, until, connected } = await open(t);
  await connected();
  const flood = { region: "eu", customer: "a".repeat(128), vectors: ["syn"], began_ms: SERVER_TIME, pps: 1, bps: 1, routers: 1, entrances: [1] };
  world.attacks = Array.from({ length: 600 }, (_, k) => ({ ...flood, id: `eu-1-${k}`, victim: `2001:db8:${k.toString(16)}::1/128`, peak_bps: 1e9 - k }));
  const route = { action: "divert", controller: "ams", attacks: [], by: null };
  world.controllers = [{ name: "ams", up: true, outputs: [] }];
  world.diversions = [{ ...route, prefix: "2001:db8:2::/47", state: "announced", by: "noc" }];
  world.waiting = [{ ...route, prefix: "2001:db8:257::/48", state: "proposed", attacks: ["eu-1-599"] }];
  await say(0, "attack", 1);
  const rows = (text = "") => page.locator("#attacks tr[data-key]", { hasText: text }).evaluateAll((rows) => rows.map(({ dataset }) => dataset.key));
  await until(async () => (await rows())[0] === "eu-1-599");
  assert.deepEqual([(await rows()).length, await rows("diverted")], [100, ["eu-1-2", "eu-1-3"]]);

  await page.getByRole("button", { name: "Acknowledge 2001:db8:32::1" }).focus();
  world.attacks[50].peak_bps = 2e9;
  world.attacks.shift();
  await until(async () => (await rows())[1] === "eu-1-50");
  await page.keyboard.press("Enter");
  assert.match(await page.innerText("#order-title"), /eu-1-50 on 2001:db8:32::1/);
  await page.keyboard.press("Escape");

  await page.setViewportSize({ width: 390, height: 844 });
  await assertFitsAPhone(page);
  const seen = new Set(await rows());
  while (seen.size < 599) {
    await page.getByRole("button", { name: "Next" }).dispatchEvent("click");
    await until(async () => !seen.has((await rows())[0]));
    assert.equal((await rows()).length, Math.min(100, 599 - seen.size));
    (await rows()).forEach((id) => seen.add(id));
  }
  assert.equal(await page.getByRole("button", { name: "Next" }).count(), 0);
});

test("a region reads nothing else between its last attack and clear, though one server still owes that end", limit, async (t) => {
  const { page, say, connected } = await open(t);
  await connected();
  for (const server of [0, 1]) await say(server, "attack", 1);
  const readings = await record(page, '.tile[data-region="eu"]');
  await say(0, "clear", 2);
  await say(1, "unknown", 2, { reason: "a flood was seen, and its alarm is not recorded yet", valid_until_ms: null });
  await say(1, "clear", 2);
  assert.match((await readings()).at(-1), /clear/);
  assert.doesNotMatch((await readings()).join(), /unknown|not recorded/);
});
