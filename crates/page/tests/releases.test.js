// A person sees all that an order takes away before it is sent, and sends it under their own token.

import assert from "node:assert/strict";
import { test } from "node:test";
import { ATTACK, ROUTE, limit, start } from "./stage.js";

const neighbour = (host) => ({ id: `eu-${host}-1`, victim: `203.0.113.${host}/32`, customer: null });

/** At the view Mitigation. `sent` has the `Authorization` of each order. */
async function startAtRoutes(t, more) {
  const sent = [];
  const answer = ({ pathname }, _, { headers }) => void (pathname === "/v1/admin/orders" && sent.push(headers.authorization));
  const stage = await start(t, { diversions: [ROUTE], answer, ...more });
  await stage.go("#/mitigation");
  await stage.shows("#view h3", "In force");
  async function give(kind, prefix) {
    await stage.page.click(`.actions [data-order=${kind}]`);
    await stage.page.fill("#order-prefix", prefix);
    await stage.page.click("#order-give");
  }
  const insist = () => stage.page.check("#order-anyway").then(() => stage.page.click("#order-give"));
  return { ...stage, sent, give, insist };
}

test("an attack that begins while a release's warning is open is asked about too", limit, async (t) => {
  const { page, world, shows, sent, give, insist } = await startAtRoutes(t, { unprotected: [2, 3].map(neighbour), up_to: { eu: 4 } });
  await give("release", ROUTE.prefix);
  await shows("#order-losses", "eu-3-1");
  world.unprotected.push(neighbour(4));
  await insist();
  await shows("#order-losses li:first-child", "eu-4-1");
  assert.equal(sent.length, 0);
  world.unprotected.shift();
  const [order] = await Promise.all([page.waitForRequest("**/v1/admin/orders"), insist()]);
  assert.deepEqual(order.postDataJSON().up_to, { eu: 4 });
});

test("the release of a prefix that is flooded in two regions names both attacks", limit, async (t) => {
  const unprotected = ["eu-1-1", "us-1-1"].map((id) => ({ id, victim: ROUTE.prefix }));
  const { page, shows } = await startAtRoutes(t, { unprotected, diversions: [{ ...ROUTE, attacks: ["eu-1-1", "us-1-1"] }] });
  await page.click("td [data-order=release]");
  await page.click("#order-give");
  await shows("#order-losses", /eu-1-1.*us-1-1/);
});

test("the release of a wide prefix lists the routes inside it", limit, async (t) => {
  const withdrawn = [112, 113, 114].map((net) => ({ ...ROUTE, prefix: `203.0.${net}.0/24`, by: "noor" }));
  const { shows, sent, give } = await startAtRoutes(t, { withdrawn });
  await give("release", "203.0.112.0/22");
  await shows("#order-losses", /divert 203.0.112.0\/24.*noor.*113.0\/24.*114.0\/24/);
  assert.equal(sent.length, 0);
});

test("a release warns of a zone that its preview lacks", limit, async (t) => {
  const answer = ({ pathname }) => (pathname === "/v1/release-preview" ? { incomplete: true, missed: ["us"] } : undefined);
  const { shows, give } = await startAtRoutes(t, { answer });
  await give("release", ROUTE.prefix);
  await shows("#order-losses", "zone us");
});

test("the release of a mistyped prefix is refused, and warns of nothing", limit, async (t) => {
  const { page, shows, give } = await startAtRoutes(t, { answer: ({ search }) => (search.includes("banana") ? 400 : undefined) });
  await give("release", "banana");
  await shows("#order-error", "refused");
  assert.equal(await page.innerText("#order-losses"), "");
});

test("an order that the rules refuse can be released", limit, async (t) => {
  const { shows } = await startAtRoutes(t, { diversions: [], waiting: [{ ...ROUTE, state: "refused", by: "noor" }] });
  await shows("td [data-order=release]", "Release");
});

test("an order that is in force in part says why", limit, async (t) => {
  const { page, shows } = await startAtRoutes(t, {
    diversions: [{ ...ROUTE, prefix: "203.0.113.0/25", by: "noc" }],
    waiting: [{ ...ROUTE, prefix: "203.0.113.128/25", state: "refused", by: "noc", reason: "it is on the never list" }],
  });
  await page.evaluate(async (order) => (await import("/notices.js")).notify("key", "", order), { kind: "divert", prefix: ROUTE.prefix, by: "noc" });
  await shows("#notice .waits", /in force in part.*never list/);
});

test("a shared route names each of its attacks and customers", limit, async (t) => {
  const { shows } = await startAtRoutes(t, { diversions: [{ ...ROUTE, attacks: ["eu-1-1", "eu-2-1"], customer: "acme", other_customers: ["bank"] }] });
  await shows("#view tr", /acme.*bank.*eu-2-1.*eu-1-1/);
});

test("the token that the page reads with gives no order, and can be forgotten", limit, async (t) => {
  const { page, shows, until, sent, give } = await startAtRoutes(t);
  await page.evaluate(() => sessionStorage.setItem("token", "an-operators"));
  await page.reload();
  await shows("#view h3", "In force");
  await give("divert", ROUTE.prefix);
  await until(() => sent.length);
  assert.deepEqual(sent, [undefined]);
  await Promise.all([page.waitForEvent("load"), page.getByRole("button", { name: "Sign out" }).click()]);
  assert.equal(await page.evaluate(() => sessionStorage.length), 0);
});

test("on a phone a release's warning and its buttons are in view, and no time is offered twice", limit, async (t) => {
  const { page, shows, give } = await startAtRoutes(t, { unprotected: [ATTACK, ...[2, 3, 4, 5, 6].map(neighbour)] });
  await page.setViewportSize({ width: 375, height: 667 });
  await give("release", ROUTE.prefix);
  await shows("#order-losses", "eu-6-1");
  for (const part of ["losses", "give", "cancel"]) {
    const { y, height } = await page.locator(`#order-${part}`).boundingBox();
    assert.ok(y >= 0 && y + height <= 667, part);
  }
  assert.deepEqual(await page.locator("#order-for option").allTextContents(), ["1 h", "15 min", "4 h", "24 h"]);
});

test("a route that was ordered by hand names its customer", limit, async (t) => {
  const { shows } = await startAtRoutes(t, { diversions: [{ ...ROUTE, by: "noc", customer: "acme" }] });
  await shows("#view tr", /acme.*noc/);
});
