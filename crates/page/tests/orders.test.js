// What the page says of orders and mitigation, beside what a real router has: a controller, ExaBGP and BIRD.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { reads } from "./browser.js";
import { startSite } from "./site.js";

const RULES = `allow = ["10.0.0.0/17"]
hold_s = 600

[[policy]]
prefixes = ["10.0.1.0/24"]

[[policy]]
prefixes = ["10.0.2.0/24"]
action = "flowspec"

[output.routers]
kind = "exabgp"
socket = "relay.sock"
divert = { next_hop_v4 = "192.0.2.66" }
flowspec = {}
`;

test("the page says what the router has", { timeout: 900_000 }, async (t) => {
  const site = await startSite((stop) => t.after(stop), { regions: ["ams"], size: 8, customers: [], rules: RULES, bgp: true });
  const page = await site.browser.newPage({ viewport: { width: 1600, height: 900 } });
  const errors = [];
  page.setDefaultTimeout(Number(process.env.PATIENCE_MS ?? 90_000));
  page.on("pageerror", (error) => errors.push(error));
  while (!(await page.goto(site.direct).then((answer) => answer.ok(), () => false))) await sleep(200);
  await page.fill("#token", site.readToken);
  await page.keyboard.press("Enter");
  await reads(page, "ams", "clear");

  const shows = (selector, text) => page.locator(selector, { hasText: text }).first().waitFor();
  const go = (hash) => page.evaluate((hash) => (location.hash = hash), hash);
  async function routerHas(text, does = true) {
    for (let tries = 0; site.routes().includes(text) !== does; tries++) await sleep(100).then(() => assert.ok(tries < 600, site.routes()));
  }
  function flood(vector, victim) {
    const own = { vector, victim, routers: site.routers.slice(0, 3), samples: 300 };
    site.floods.add(own);
    return own;
  }
  async function give(verb, { token = site.noorsToken, prefix, by } = {}) {
    await page.getByRole("button", { name: verb }).first().click();
    if (prefix) await page.fill("#order-prefix", prefix);
    if (by) await page.fill("#order-by", by);
    if (await page.isVisible("#order-token")) await page.fill("#order-token", token);
    await page.click("#order-give");
  }
  async function openAttack(victim) {
    await go("");
    await page.getByRole("link", { name: victim, exact: true }).click();
  }
  const step = (name, body) => t.test(name, () => page.reload().then(body));

  await step("an order that the rules refuse reads as refused", async () => {
    const outside = flood("syn", "10.0.200.7");
    await openAttack("10.0.200.7");
    await give(/^Divert/);
    await shows("#notice .waits", /is recorded, from noor.*refused at ams-1: it is outside the allow list/);
    await page.reload();
    await shows("#view tr", /divert refused.*outside the allow list.*noor/);
    await routerHas("10.0.200.", false);
    site.floods.delete(outside);
  });

  await step("the next person at a tab is asked for a token", async () => {
    await go("#/mitigation");
    await give(/^Divert/, { prefix: "10.0.10.0/24" });
    await shows("#notice", "from noor");
    await give(/^Divert/, { prefix: "10.0.11.0/24", token: "", by: "bob" });
    await shows("#order-error", "may not give orders");
    await page.fill("#order-token", site.adminToken);
    await page.click("#order-give");
    await shows("#notice .done", /10\.0\.11\.0\/24.*from bob.*in force/);
    await routerHas("10.0.11.0/24");
  });

  await step("a mistyped prefix is named", async () => {
    await give(/^Divert/, { prefix: "10.0.300.0/24" });
    await shows("#order-error", /^"10.0.300.0\/24" is not a prefix or an address, such as 203.0.113.0\/24$/);
  });

  await step("an order is sent while a cancelled one waits, and each is told of by its prefix", async () => {
    const held = {};
    held.promise = new Promise((resolve) => (held.resolve = resolve));
    await page.route("**/v1/admin/orders", (route) => held.promise.then(() => route.continue()).catch(() => {}), { times: 1 });
    await give(/^Divert/, { prefix: "10.0.12.0/24" });
    await page.click("#order-cancel");
    await shows("#notice .waits", /10\.0\.12\.0\/24.*may have been given/);
    await give(/^Divert/, { prefix: "10.0.13.0/24" });
    await shows("#notice", /10\.0\.13\.0\/24: order \d+ is recorded/);
    await page.getByRole("button", { name: /^Release/ }).first().click();
    held.resolve();
    await routerHas("10.0.13.0/24");
    await shows("#notice span", /10\.0\.12\.0\/24.*(before it was cancelled|may have been given)/);
    assert.ok(await page.isVisible("#order"));
  });

  await step("a route that a policy sent stays the policy's", async () => {
    const own = flood("syn", "10.0.1.7");
    await openAttack("10.0.1.7");
    await shows("#timeline tr", /Sent to routers.*policy$/);
    await give(/^Divert/, { prefix: "10.0.1.0/24" });
    await shows("#timeline tr", /Ordered: divert 10\.0\.1\.0\/24/);
    // The controller obeys in order, so it has taken that one in once it reports the next.
    await give(/^Divert/, { prefix: "10.0.1.0/25" });
    await shows("#timeline tr", /Sent to routers.*10\.0\.1\.0\/25/);
    assert.match(await page.locator("#timeline tr", { hasText: /Sent to.*\/24/ }).innerText(), /policy$/);
    site.floods.delete(own);
  });

  await step("a release names the unconfirmed flood under its manual route", async () => {
    const lone = { vector: "syn", victim: "10.0.13.7", routers: site.routers.slice(0, 1), samples: 600 };
    site.floods.add(lone);
    await go("");
    await shows(".tile", "10.0.13.7");
    await go("#/mitigation");
    await give("Release 10.0.13.0/24");
    await shows("#order-losses", "unconfirmed flood on 10.0.13.7");
    await routerHas("10.0.13.0/24");
    await page.check("#order-anyway").then(() => page.click("#order-give"));
    await shows("#notice .plain", "It is withdrawn");
    await routerHas("10.0.13.0/24", false);
    site.floods.delete(lone);
  });

  await step("rules mitigate only the flood that they match", async () => {
    await go("");
    const ntp = flood("ntp", "10.0.2.7");
    await shows("#attacks tr:has(.chip.done)", /10\.0\.2\.7.*NTP.*filtered/);
    await routerHas("sport 123");
    site.floods.clear();
    await reads(page, "ams", "clear");
    flood("syn", "10.0.2.7");
    await shows("#attacks tr", /10\.0\.2\.7.*SYN.*flowspec refused/);
    await shows(".tile", /1 attack.*not mitigated/);
    assert.equal(await page.locator("#attacks .chip.done").count(), 0);
    await openAttack("10.0.2.7");
    await shows("#view tr", /for another flood.*port 123/);
    await go("");
    site.floods.add(ntp);
    await shows("#attacks tr", /10\.0\.2\.7.*filtered, in part/);
    await shows(".tile", "0 of 1 mitigated, 1 in part");
  });

  await step("the Release beside a rule takes that rule alone", async () => {
    await go("#/mitigation");
    await routerHas("fragment");
    await give(/^Release 10.0.2.7 .*port 123/);
    await shows("#order-losses", /leaves 1 attack with less protection/);
    await page.check("#order-anyway").then(() => page.click("#order-give"));
    await shows("#notice .plain", /port 123.*It is withdrawn/);
    await routerHas("sport 123", false);
    await routerHas("fragment");
    await shows("#view tr", /Ordered: release 10.0.2.7\/32, only discard/);
  });

  await step("a flood whose collector is dead has not stopped", async () => {
    flood("syn", "10.0.2.7");
    await openAttack("10.0.2.7");
    await shows("[data-key=Now]", "bit/s");
    site.collector.kill("SIGKILL");
    await shows("[data-key=Now]", /\?|not seen/);
    const sizes = () => page.evaluate(async (token) => (await fetch(`/v1/attacks/${location.hash.split("/")[2]}/sizes`, { headers: { Authorization: `Bearer ${token}` } })).json(), site.readToken);
    const steps = (await sizes()).pps.length;
    while ((await sizes()).pps.length < steps + 4) await sleep(200);
    assert.deepEqual([await page.innerText("[data-key=Now] dd"), (await sizes()).pps.slice(steps)].flat().slice(0, 4), ["?", null, null, null]);
  });

  await step("a dead controller's routes are still shown after a server's restart", async () => {
    await go("#/mitigation");
    site.controller.kill("SIGKILL");
    await give(/^Release$/, { prefix: "10.0.10.0/24" });
    await page.check("#order-anyway").then(() => page.click("#order-give"));
    await shows("#notice .waits", /is recorded.*No controller has confirmed.*ams-1 is down/);
    await site.restartServer(0);
    while (!(await page.reload().then((answer) => answer.ok(), () => false))) await sleep(200);
    await shows("#view tr", /10\.0\.10\.0\/24.*diverted, controller down/);
    await routerHas("10.0.10.0/24");
  });

  await step("a token that is revoked is named as the cause, and nothing stays on the screen", async () => {
    await page.evaluate((token) => sessionStorage.setItem("token", token), site.noorsToken);
    await page.reload();
    await shows("#view tr", "10.0.10.0/24");
    site.floodwatch("token revoke site noor");
    site.floodwatch("apply site --config site/admin.toml");
    await shows("#refused", "has been revoked");
    await page.waitForFunction(() => !/10\.0\.|ams/.test(document.body.textContent + document.title));
    await page.fill("#token", site.readToken);
    await page.keyboard.press("Enter");
    await shows("#view tr", "10.0.10.0/24");
  });
  assert.deepEqual(errors, []);
});
