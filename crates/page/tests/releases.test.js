// A person sees all that an order takes away before it is sent, and sends it under their own token.

import assert from "node:assert/strict";
import { test } from "node:test";
import { ATTACK, CONTROLLER, ROUTE, limit, start } from "./stage.js";

const neighbour = (host) => ({ text: `the protection of eu-${host}-1 on 203.0.113.${host}` });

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
  const { page, world, shows, sent, give, insist } = await startAtRoutes(t, { losses: [2, 3].map(neighbour), up_to: { eu: 4 } });
  await give("release", ROUTE.prefix);
  await shows("#order-losses", "eu-3-1");
  world.losses.push(neighbour(4));
  await insist();
  await shows("#order-losses li:first-child", "eu-4-1");
  assert.equal(sent.length, 0);
  world.losses.shift();
  const [order] = await Promise.all([page.waitForRequest("**/v1/admin/orders"), insist()]);
  assert.deepEqual(order.postDataJSON().up_to, { eu: 4 });
});

test("a warning is for one prefix, and another gets its own", limit, async (t) => {
  const { page, world, shows, sent, give } = await startAtRoutes(t, { losses: [neighbour(1)] });
  await give("release", ROUTE.prefix);
  await shows("#order-losses", "eu-1-1");
  world.losses.push({ text: "divert 203.0.113.0/24" });
  await page.fill("#order-prefix", "203.0.113.7");
  await page.click("#order-give");
  await shows("#order-losses", /eu-1-1.*divert 203.0.113.0\/24/);
  assert.equal(sent.length, 0);
});

test("a pause counts and names what it takes, and asks again for a new manual route but not for a new attack", limit, async (t) => {
  const manual = (net) => ({ text: `divert 203.0.${net}.0/24, from noor, for good`, for_good: true });
  const summary = "This leaves 2 attacks unprotected. It withdraws 1 manual route.";
  const { page, world, shows, until, sent, insist } = await startAtRoutes(t, { summary, losses: [manual(113), ...[2, 3].map(neighbour)] });
  await page.click("[data-order=pause]");
  const warning = /Manual diversions, blackholes and filters end for good.*Let no policy act for/s;
  assert.match(await page.innerText("#order"), warning);
  await page.click("#order-give");
  await shows("#order-losses", /leaves 2 attacks unprotected. It withdraws 1 manual route.*113.0\/24, from noor, for good.*eu-2-1/);
  world.losses.push(manual(114));
  await insist();
  await shows("#order-losses li:first-child", "203.0.114.0/24");
  assert.equal(sent.length, 0);
  world.losses.push(neighbour(4));
  await insist();
  await until(() => sent.length);
});

test("a release is not done until a controller reports it, though no list has its route", limit, async (t) => {
  const { page, world, shows, order } = await startAtRoutes(t, { diversions: [], controllers: [{ ...CONTROLLER, has_order: false }] });
  await order(".actions [data-order=release]", { kind: "release", prefix: ROUTE.prefix });
  await shows("#notice .waits", /No controller has confirmed.*ams has not reported it/);
  Object.assign(world, { diversions: [{ ...ROUTE, state: "withdrawing" }], controllers: [CONTROLLER] });
  await shows("#notice .waits", "Not all is withdrawn");
  world.diversions = [];
  await shows("#notice .plain", "Nothing inside it is in force");
  assert.equal(await page.locator("#notice .waits").count(), 0);
});

test("a diversion is amber until every controller and every zone has carried it out", limit, async (t) => {
  const twin = { ...CONTROLLER, name: "fra" };
  const { world, shows, order } = await startAtRoutes(t, { controllers: [CONTROLLER, { ...twin, up: false, has_order: false }] });
  await order(".actions [data-order=divert]", { kind: "divert", prefix: ROUTE.prefix });
  await shows("#notice .waits", /Only some controllers.*fra is down/);
  Object.assign(world, { controllers: [CONTROLLER, twin], waiting: [{ ...ROUTE, controller: "fra", state: "sending", attacks: [ATTACK.id] }] });
  await shows("#notice .waits", "sending at fra");
  Object.assign(world, { waiting: [], missed: ["us"] });
  await shows("#notice .waits", "Zone us is out of reach");
  world.missed = undefined;
  await shows("#notice .done", "It is in force.");
});

test("an order of which no server gives a preview is asked about", limit, async (t) => {
  const { shows, sent, give } = await startAtRoutes(t, { answer: ({ pathname }) => (pathname === "/v1/release-preview" ? 404 : undefined) });
  await give("release", ROUTE.prefix);
  await shows("#order-losses", "no server says");
  assert.equal(sent.length, 0);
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
  const { order, shows } = await startAtRoutes(t, {
    diversions: [{ ...ROUTE, prefix: "203.0.113.0/25", by: "noc" }],
    waiting: [{ ...ROUTE, prefix: "203.0.113.128/25", state: "refused", by: "noc", reason: "it is on the never list" }],
  });
  await order(".actions [data-order=divert]", { kind: "divert", prefix: ROUTE.prefix });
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

test("signing out of one tab signs out of the others", limit, async (t) => {
  const { page, shows } = await startAtRoutes(t);
  const other = await page.context().newPage();
  await other.goto(page.url());
  for (const tab of [page, other]) await tab.evaluate(() => sessionStorage.setItem("token", "a-readers")).then(() => tab.reload());
  await shows("#view h3", "In force");
  await Promise.all([page.waitForEvent("load"), other.getByRole("button", { name: "Sign out" }).click()]);
  assert.equal(await page.evaluate(() => sessionStorage.length), 0);
});

test("on a phone a release's warning and its buttons are in view, and no time is offered twice", limit, async (t) => {
  const { page, shows, give } = await startAtRoutes(t, { losses: [1, 2, 3, 4, 5, 6].map(neighbour) });
  await page.setViewportSize({ width: 375, height: 667 });
  await give("release", ROUTE.prefix);
  await shows("#order-losses", "eu-6-1");
  for (const part of ["losses", "give", "cancel"]) {
    const { y, height } = await page.locator(`#order-${part}`).boundingBox();
    assert.ok(y >= 0 && y + height <= 667, part);
  }
  const [box, label] = await Promise.all(["#order-anyway", "#order .check"].map((part) => page.locator(part).boundingBox()));
  assert.ok(label.height < 2 * box.height + 10, "the checkbox is beside its words");
  assert.deepEqual(await page.locator("#order-for option").allTextContents(), ["1 h", "15 min", "4 h", "24 h"]);
});

test("a route that was ordered by hand names its customer", limit, async (t) => {
  const { shows } = await startAtRoutes(t, { diversions: [{ ...ROUTE, by: "noc", customer: "acme" }] });
  await shows("#view tr", /acme.*noc/);
});

test("a confirmation is given for each attack of the flood that is open or dismissed", limit, async (t) => {
  const others = [{ id: "us-1-1" }, { id: "us-2-1", ended_ms: 5 }, { id: "us-3-1", ended_ms: 5, dismissed: { by: "kim", at_ms: 6 } }];
  const flood = { attacks: [ATTACK, ...others.map((other) => ({ ...ATTACK, ...other }))], missed: ["asia"] };
  const answer = ({ pathname }) => (pathname.endsWith("/flood") ? flood : undefined);
  const { page, shows } = await start(t, { attacks: [ATTACK], waiting: [{ ...ROUTE, state: "proposed", attacks: [ATTACK.id] }], answer });
  const confirmed = [];
  page.on("request", (request) => request.url().endsWith("/v1/admin/orders") && request.method() === "POST" && confirmed.push(request.postDataJSON()));
  await shows("#attacks button", "Confirm");
  await page.click("[data-order=confirm]");
  await page.click("#order-give");
  await shows("#notice .waits", "Zone asia is out of reach, and may have further attacks of this flood.");
  assert.deepEqual(confirmed.map(({ attack, proposals }) => [attack, proposals.length]), [ATTACK.id, "us-1-1", "us-3-1"].map((id) => [id, 1]));
});

test("a customer's filter leaves out a name that differs only in case", limit, async (t) => {
  const route = (_, k) => ({ ...ROUTE, prefix: `10.0.${k}.0/24`, customer: k < 4 ? "ACME" : "acme" });
  const { page, shows } = await startAtRoutes(t, { diversions: Array.from({ length: 15 }, route) });
  await page.fill("#diversions input", "customer:ACME");
  await shows("#diversions", "4 found");
});
