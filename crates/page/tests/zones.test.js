// What the page says at a hub, against scripted servers.

import assert from "node:assert/strict";
import { test } from "node:test";
import { open } from "./scripted.js";

const limit = { timeout: 120_000 };

test("a zone out of reach, and an order that has missed one, are named", limit, async (t) => {
  const { page, world, say, until, connected } = await open(t);
  const shows = (selector, text) => until(async () => (await page.locator(selector).innerText()).includes(text));
  const order = { prefix: "203.0.113.0/24", attack: null, by: "noc", note: null, given_ms: 1, expires_ms: null };
  world.zones = [{ name: "us", regions: ["nyc"], trouble: "zone us is out of this hub's reach" }];
  world.orders = [{ ...order, id: 1, kind: "blackhole", ended_by: 2, missed: ["eu"] }, { ...order, id: 2, kind: "release", missed: ["us"] }];
  await connected();
  await shows("#alerts", "The attacks and routes of zone us are as last known");
  await say(0, "clear", 1);
  await shows("#alerts", "blackhole 203.0.113.0/24 has ended only in zone eu");
  await shows("#alerts", "release 203.0.113.0/24 does not stand in zone us");

  const missed = { code: "zones-missed", error: "it has not reached us. Send it again with the key first", reached: ["eu"], missed: ["us"], resend_key: "first" };
  const keys = [];
  page.on("request", (request) => request.url().endsWith("/v1/admin/orders") && request.method() === "POST" && keys.push(request.postDataJSON().key));
  world.answer = (url, hub) => (url.pathname === "/v1/admin/orders" ? [missed, 503][hub] : undefined);
  await page.evaluate(() => (location.hash = "#/mitigation"));
  await until(() => page.locator('[data-order="divert"]').count());
  await page.locator('[data-order="divert"]').first().click();
  await page.fill("#order-prefix", "198.51.100.0/24");
  await page.fill("#order-by", "noc");
  await page.click("#order-give");
  await shows("#order-error", "It is recorded in zone eu, but has not reached zone us.");
  assert.doesNotMatch(await page.innerText("#order-error"), /key/);
  assert.deepEqual(keys, ["issued", "issued"]);
  await page.click("#order-cancel");
  await shows("#notice", "198.51.100.0/24: It is recorded in zone eu, but has not reached zone us.");
});
