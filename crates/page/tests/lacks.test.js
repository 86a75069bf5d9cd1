// An answer that lacks a zone, or has grown old, is not shown as the whole truth.

import assert from "node:assert/strict";
import { test } from "node:test";
import { SERVER_TIME } from "./scripted.js";
import { ATTACK, CONTROLLER, ROUTE, limit, start } from "./stage.js";

const LACK = { incomplete: true, missed: ["west"] };
const zones = [{ name: "west", regions: ["eu"], trouble: null }];

test("a flood in a zone that the list lacks has not stopped", limit, async (t) => {
  const { world, shows } = await start(t, { zones, attacks: [{ ...ATTACK, pps: 0, bps: 0 }] });
  await shows("#attacks [data-heading=now]", "not seen");
  world.answer = ({ pathname }) => (pathname === "/v1/attacks" ? LACK : undefined);
  await shows("#attacks [data-heading=now]", "?");
  await shows("#attacks-title", "Zone west is out of reach");
});

test("a list is taken from the hub that has all of it", limit, async (t) => {
  const answer = ({ pathname }, hub) => (pathname === "/v1/attacks" ? [LACK, { attacks: [ATTACK] }][hub] : undefined);
  const { page, say, until } = await start(t, { zones, attacks: [], answer });
  await until(async () => {
    for (const hub of [0, 1]) await say(hub, "attack", 1);
    return page.locator("#attacks [data-key=eu-1-1]").count();
  });
});

test("the routers of a zone that is out of reach are not called silent", limit, async (t) => {
  const coverage = { eu: { roster: 1, silent: 1, late: 0, abstaining: 0, maintenance: 0, suspect: 0 } };
  const { page, world, shows, until, go } = await start(t, { zones, coverage, vantages: [{ vantage: 1, region: "eu", cell: "eu", state: "silent" }] });
  await go("#/routers");
  await shows("#view", /0 of 1 router.*Silent/);
  Object.assign(world, LACK);
  await shows("#view .advisory", "Zone west is out of reach");
  await until(async () => !/silent|are heard/i.test(await page.innerText("#view")));
});

test("an open search takes in what an outage had kept from it, in the order of time", limit, async (t) => {
  const ended = (host, ago) => ({ ...ATTACK, id: `eu-${host}-1`, victim: `203.0.113.${host}/32`, began_ms: SERVER_TIME - ago, ended_ms: SERVER_TIME });
  const unwatched = [{ region: "eu", cells: ["eu"], from_ms: SERVER_TIME - 9000, until_ms: SERVER_TIME }];
  const { page, world, shows, pass, go } = await start(t, { attacks: [ended(1, 1000)], unwatched, ...LACK });
  await go("#/search");
  await shows("#view", /1 attack. Zone west is out of reach.*Nobody was watching/);
  await shows("#unconfirmed", "Zone west is out of reach");
  world.answer = ({ pathname }) => (pathname === "/v1/attacks" ? 503 : undefined);
  await pass(5000);
  await shows("#view .advisory", "No server can vouch for the history");
  Object.assign(world, { answer: undefined, incomplete: false, missed: undefined, unwatched: [], attacks: [ended(2, 5000), ended(1, 1000)] });
  await pass(5000);
  await shows("#view", /2 attacks.*113\.1.*113\.2/);
  assert.doesNotMatch(await page.innerText("#view [role=status]") + (await page.innerText("#unwatched")), /out of reach|Nobody/);
});

test("a search counts its rows, and says nothing of the times outside it", limit, async (t) => {
  const { shows, go } = await start(t, { attacks: [ATTACK, { ...ATTACK, id: "us-1-1", region: "us" }] });
  await go(`#/search?since=${SERVER_TIME}`);
  await shows("#view [role=status]", /^1 attack\./);
  await shows("#unconfirmed", "None matches.");
});

test("a token that may not read is refused, and another is asked for", limit, async (t) => {
  const { page, world, until } = await start(t);
  world.answer = () => 403;
  await page.evaluate(() => sessionStorage.setItem("token", "a-provisioners"));
  await page.reload();
  await until(() => page.isVisible("#refused"));
});

test("every column of the open attacks fits a laptop", limit, async (t) => {
  const sizes = { reported_bps: 123e9, reported_pps: 123e6, peak_reported_bps: 123e9, bps: 12.3e9, peak_bps: 12.3e9 };
  const attack = { ...ATTACK, ...sizes, customer: "Acme Hosting Europe", vectors: ["ntp", "dns", "fragment"], routers: 12, entrances: [1, 2] };
  const vantages = [1, 2].map((vantage) => ({ vantage, name: `edge${vantage}.ams.example.net` }));
  const { page, shows } = await start(t, { attacks: [attack], vantages, waiting: [{ ...ROUTE, state: "proposed", attacks: [ATTACK.id] }] });
  await page.setViewportSize({ width: 1280, height: 720 });
  await shows("#attacks tr", /sure.*sure.*proposed.*edge2/);
  assert.equal(await page.locator("#attacks").evaluate((list) => list.scrollWidth - list.clientWidth), 0);
});

test("each zone's attacks come from the hub that reaches it, and stay when none does", limit, async (t) => {
  const [ended, live] = [ATTACK, { ...ATTACK, id: "eu-3-1", victim: "203.0.113.9/32" }];
  let isReached = true;
  const answer = ({ pathname, searchParams }, hub) => {
    if (pathname !== "/v1/attacks") return undefined;
    return hub && isReached && searchParams.has("region") ? { attacks: [live] } : { ...LACK, attacks: [ended] };
  };
  const { page, say, until, shows } = await start(t, { zones, attacks: [], answer });
  const listed = (attack) => page.locator(`#attacks [data-key=${attack.id}]`).count();
  await until(async () => {
    for (const hub of [0, 1]) await say(hub, "attack", 3);
    return listed(live);
  });
  isReached = false;
  await shows("#attacks-title", "Zone west is out of reach");
  assert.deepEqual([await listed(ended), await listed(live)], [0, 1]);
});

test("a controller in a zone that is out of reach is not called down", limit, async (t) => {
  const { page, shows, go } = await start(t, { zones, ...LACK, controllers: [{ ...CONTROLLER, up: false, out_of_reach: true }] });
  await shows("#alerts", "What controller ams has done");
  await shows("#attacks", "203.0.113.7");
  assert.doesNotMatch(await page.innerText("body"), /not mitigated|is down/);
  await go("#/mitigation");
  await shows("#view .chip", "not known");
});

test("an alarm on whole links leads to the attack that explains it", limit, async (t) => {
  const alarm = { ...ATTACK, victim: null, basis: "links", ended_ms: SERVER_TIME, explained_by: "eu-2-1" };
  const { shows, go } = await start(t, { attacks: [alarm], ...alarm });
  await go("#/search");
  await shows('#view a[href="#/attack/eu-2-1"]', /^eu-2-1$/);
  await go("#/attack/eu-1-1");
  await shows('#view a[href="#/attack/eu-2-1"]', "which names its victim");
});
