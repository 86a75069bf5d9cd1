// What is not known is shown as not known, and what is shown is so: against scripted servers.

import assert from "node:assert/strict";
import { test } from "node:test";
import { assertFitsAPhone, tile } from "./browser.js";
import { SERVER_TIME, open } from "./scripted.js";
import { ATTACK, CONTROLLER, ROUTE, limit, start } from "./stage.js";

test("a route is listed for every flood in its prefix, and is green where the servers say that it stops all of it", limit, async (t) => {
  const attacks = [ATTACK, { ...ATTACK, id: "eu-1-2", victim: "203.0.112.0/23" }];
  const { page, world, say, shows } = await start(t, { attacks, diversions: [{ ...ROUTE, attacks: ["eu-1-9"] }], protection: { "eu-1-1": "whole", "eu-1-2": "part" } });
  await shows("[data-key=eu-1-1] .chip.done", /^diverted$/);
  await shows("[data-key=eu-1-2] .chip.waits", "diverted, in part");
  world.diversions.push({ ...ROUTE, prefix: "203.0.112.0/24" });
  world.protection["eu-1-2"] = "whole";
  await shows("[data-key=eu-1-2] .chip.done", /^diverted$/);
  await say(0, "attack", 1);
  assert.match(await tile(page, "eu").innerText(), /2 of 2 mitigated/);
});

test("a person's filter is shown for the floods that it can match, as far as it is known to stop them", limit, async (t) => {
  const attacks = ["ntp", "udp", "syn"].map((vector, k) => ({ ...ATTACK, id: `eu-1-${k + 1}`, victim: `203.0.113.${k + 1}/32`, vectors: [vector] }));
  const filter = (rule, matches) => ({ ...ROUTE, action: "flowspec", rule, matches, by: "noc" });
  const diversions = [filter("discard udp from port 123", ["ntp"]), filter("discard udp to port 19", ["ntp", "udp"])];
  const { page, say, shows } = await start(t, { attacks, diversions, protection: { "eu-1-1": "whole", "eu-1-2": "unknown", "eu-1-3": "none" } });
  await shows("[data-key=eu-1-1] .chip.done", /^filtered$/);
  await shows("[data-key=eu-1-2] .chip.waits", "filtered, effect not known");
  assert.equal(await page.locator("[data-key=eu-1-3] .chip").count(), 0);
  await say(0, "attack", 1);
  assert.match(await tile(page, "eu").innerText(), /1 of 3 mitigated, 1 not known/);
});

test("while a speaker is silent, what it had sent may be in force", limit, async (t) => {
  const waiting = [{ ...ROUTE, state: "sending", attacks: [ATTACK.id], taken_ms: SERVER_TIME }];
  const { world, shows, go } = await start(t, { waiting, protection: { [ATTACK.id]: "unknown" } });
  await shows("#attacks .chip.waits", "may be in force");
  await go("#/mitigation");
  await shows("#view", /may still hold 1 of.*In force \(not known\)/);
  world.waiting = [{ ...waiting[0], taken_ms: null }];
  await shows("#view h3", "In force (0)");
});

test("a report says which attacks were mitigated only in part", limit, async (t) => {
  const mitigation = [{ action: "flowspec", prefix: ATTACK.victim, rule: "discard tcp to port 80", since_ms: SERVER_TIME, withdrawn_ms: null, by_operator: true }];
  const sizes = { peak_reported_bps: 1e9, peak_reported_pps: 1e6, offered_bytes: null, discarded_bytes: null };
  const attacks = ["part", "unknown"].map((protection, k) => ({ ...ATTACK, ...sizes, ids: [`eu-1-${k + 1}`], mitigation, protection }));
  const counts = { attack_count: 2, mitigated_count: 1, partly_mitigated_count: 1, measured_count: 0, under_attack_ms: 1000 };
  const report = { customer: "acme", since_ms: SERVER_TIME - 1000, until_ms: SERVER_TIME, ...sizes, ...counts, attacks };
  const { page, shows } = await start(t, { answer: ({ pathname }) => (pathname === "/v1/report" ? report : undefined) });
  await page.goto(new URL("/report.html#customer=acme", page.url()).href);
  await shows("body", /1 of 2 attacks, 1 of them in part.*only in part.*effect not known/s);
});

test("an unconfirmed flood that a person has diverted reads as diverted", limit, async (t) => {
  const { page, say, until, go } = await start(t, { attacks: [], diversions: [{ ...ROUTE, by: "noc" }] });
  await go("#eu");
  await until(async () => {
    await say(0, "clear", 2, { unconfirmed: [{ victim: ATTACK.victim, vantages: 1, bps: 5e9 }] });
    return page.locator("#region-facts .chip.done").count();
  });
  assert.doesNotMatch(await page.innerText("#region-facts"), /nothing is diverted/);
});

test("without a quorum the routes are shown, and the orders are not known", limit, async (t) => {
  const answer = ({ pathname, search }) => (pathname === "/v1/orders" || (pathname === "/v1/diversions" && !search.includes("orders=false")) ? 503 : undefined);
  const { shows, go } = await start(t, { diversions: [ROUTE], answer });
  await go("#/mitigation");
  await shows("#view", /In force \(1\).*Orders that stand \(not known\)/);
  await shows("#alerts", "not known whether mitigation is paused");
});

test("until a controller has reported, what is in force is not known", limit, async (t) => {
  const { shows, go } = await start(t, { controllers: [], orders: [{ id: 1, kind: "release", prefix: ROUTE.prefix, by: "noc", given_ms: SERVER_TIME }] });
  await go("#/mitigation");
  await shows("#view h3", "In force (not known)");
  await shows("#alerts", "No controller has reported");
});

test("a controller that one server has forgotten is read from another", limit, async (t) => {
  const { page, world, shows, go } = await start(t, { controllers: [CONTROLLER, { ...CONTROLLER, name: "fra" }] });
  world.answer = (_, server) => (server ? undefined : { controllers: [CONTROLLER] });
  await go("#/mitigation");
  await page.reload();
  await shows("#view h3", "Controllers (2)");
});

test("the dialog says that a proposal blackholes, and the notice why it then waits", limit, async (t) => {
  const proposal = { ...ROUTE, prefix: ATTACK.victim, action: "blackhole", state: "proposed" };
  const waiting = ["eu-1-1", "us-1-1"].map((id) => ({ ...proposal, attacks: [id] }));
  const { page, world, shows, say, pass, order } = await start(t, { waiting });
  await shows("#alerts", "1 proposal to confirm");
  await shows("#attacks button", "Confirm");
  await page.getByRole("button", { name: "Confirm" }).click();
  assert.match(await page.innerText("#order-effect"), /blackhole 203\.0\.113\.7\/32\. All traffic to this prefix is dropped/);
  await page.click("#order-cancel");
  await order("[data-order=confirm]", { kind: "confirm", attack: "eu-1-1", prefix: ATTACK.victim, approves: { proposals: [proposal] } });
  await shows("#notice .waits", "proposed at ams");
  world.waiting = [{ ...waiting[0], state: "queued", reason: "the budget is full" }];
  await shows("#notice", "the budget is full");
  [world.diversions, world.waiting] = [[{ ...waiting[0], state: "announced", by: "noc" }], []];
  await shows("#attacks", "blackholed");
  await say(0, "attack", 1);
  await pass(300);
  assert.equal(await page.innerText("#alerts"), "");
});

test("of a controller that is down, the newest report that any server has is shown", limit, async (t) => {
  const down = { ...CONTROLLER, up: false };
  const { page, world, shows, go } = await start(t, { controllers: [down], diversions: [ROUTE] });
  world.answer = (_, server) => (server ? undefined : { controllers: [{ ...down, heard_ms: down.heard_ms - 9000 }], diversions: [] });
  await go("#/mitigation");
  await page.reload();
  await shows("#view h3", "In force (1)");
});

test("nothing looks live a second after the servers fall silent", limit, async (t) => {
  const { page, world, shows, go } = await start(t, { diversions: [ROUTE] });
  world.answer = ({ pathname }) => (pathname === "/v1/attacks/eu-1-1" ? { ...ATTACK, reported_pps: 1e6, reported_bps: 1e9 } : undefined);
  await go("#/attack/eu-1-1");
  await shows("#view", /Now1 Gbit.*diverted/);
  world.answer = () => null;
  // The second counts from the last answer, which may still be on its way.
  let isAnswered;
  page.on("response", (response) => (isAnswered ||= response.url().includes("/v1/")));
  do {
    await page.evaluate(() => fetch("/icon.svg"));
    isAnswered = false;
    await page.clock.runFor(1050);
  } while (isAnswered);
  assert.deepEqual(await page.locator("[data-key=Now] dd, #entrances td[data-heading=now]").allInnerTexts(), ["?", "?"]);
  assert.equal(await page.locator("#servers .up, .chip.done").count(), 0);
});

test("a flood that is not seen has stopped only if its routers are heard", limit, async (t) => {
  const { world, shows } = await start(t, { attacks: [{ ...ATTACK, pps: 0, bps: 0 }], vantages: [{ vantage: 2, state: "silent" }] });
  await shows("td[data-heading=now]", "not seen");
  world.vantages = [{ vantage: 1, state: "silent" }];
  await shows("td[data-heading=now]", "?");
});

test("every page of the open attacks is read", limit, async (t) => {
  const answer = ({ searchParams }) => (searchParams.get("before") === ATTACK.id ? { attacks: [{ ...ATTACK, id: "eu-1-0", victim: "192.0.2.200/32" }] } : { next: ATTACK.id });
  await (await start(t, { answer })).shows("#attacks-title", "2 open attacks");
});

test("an attack that was found while it was open gets its peak and its length", limit, async (t) => {
  const { world, shows, go } = await start(t);
  await go("#/search?prefix=203.0.113.7");
  await shows("#view tr", /1 Gbit.*open/);
  world.attacks = [];
  world.answer = ({ pathname }) => (pathname === "/v1/attacks/eu-1-1" ? { ...ATTACK, peak_bps: 20.7e9, ended_ms: SERVER_TIME + 42_000 } : undefined);
  await shows("#view tr", /20\.7 Gbit.*42 s/);
});

test("a search takes in its last minute, and its fields show a link's times", limit, async (t) => {
  let asked;
  const { page, until, go } = await start(t, { answer: ({ searchParams }) => void (asked = searchParams.has("until") ? searchParams : asked) });
  await go("#/search?since=2027-01-05T15:02:00Z&until=2027-01-05T15:02");
  await until(() => asked);
  assert.equal(await page.inputValue("#search-since"), "2027-01-05T15:02");
  assert.deepEqual(["since", "until"].map((name) => new Date(Number(asked.get(name))).toISOString()), ["2027-01-05T15:02:00.000Z", "2027-01-05T15:02:59.999Z"]);
});

test("a search shows a hundred attacks at a time", limit, async (t) => {
  const attacks = Array.from({ length: 150 }, (_, k) => ({ ...ATTACK, id: `eu-1-${k}`, ended_ms: SERVER_TIME }));
  const { page, until, go } = await start(t, { attacks });
  await go("#/search");
  for (const [rows, button] of [[100, "Older"], [50, "Newer"], [100, "Older"]]) {
    await until(async () => (await page.locator("#view .victim").count()) === rows);
    await page.locator("#view").getByRole("button", { name: button }).click();
  }
});

test("an address that names nothing says so", limit, async (t) => {
  const { shows, go } = await start(t, { answer: ({ search }) => (search.includes("nosuch") ? 404 : undefined) });
  await go("#nosuch");
  await shows("#floor", "There is no region nosuch");
  await go("#/routers?region=nosuch");
  await shows("#view", "There is no region nosuch");
});

test("a token that cannot be sent is asked for again", limit, async (t) => {
  const { page, until } = await open(t, { token: "a-token-for-the-test" });
  await page.fill("#token", "“a-token-for-the-test”");
  for (const key of ["Enter", "Escape"]) await page.keyboard.press(key);
  await until(() => page.isVisible("#token"));
  await page.evaluate(() => sessionStorage.setItem("token", "“stored”"));
  await page.reload();
  await until(() => page.isVisible("#token"));
});

test("a phone shows 40 regions on its side, and a search's times upright", limit, async (t) => {
  const { page, say, shows, go } = await start(t);
  await page.setViewportSize({ width: 844, height: 390 });
  await shows("#attacks", "203.0.113.7");
  await say(0, "unknown", 1, { reason: "too few routers are heard", beside: Array.from({ length: 39 }, (_, k) => `region-${k}`) });
  const clipped = await page.locator(".tile").evaluateAll((tiles) => tiles.filter((own) => own.scrollHeight > own.clientHeight || own.scrollWidth > own.clientWidth).length);
  assert.equal(clipped, 0);
  await assertFitsAPhone(page);

  await page.setViewportSize({ width: 390, height: 844 });
  await go("#/search?since=2027-01-05T15:02");
  await shows("#view", "1 attack");
  const spare = await page.locator("#search-since").evaluate((field) => {
    const width = field.offsetWidth;
    field.style.width = "max-content";
    return width - field.offsetWidth;
  });
  assert.ok(spare >= 0, `${-spare} px are hidden`);
});

/** Opens the attack's own page. */
async function startAtAttack(t, attack, more) {
  const stage = await start(t, { attacks: [attack], ...more });
  stage.world.answer = ({ pathname }) => (pathname === `/v1/attacks/${attack.id}` ? attack : undefined);
  await stage.go(`#/attack/${attack.id}`);
  await stage.shows("#mitigation-now", "Mitigation now");
  return stage;
}

test("an attack's page confirms only its own proposal, and says that a later one is not covered", limit, async (t) => {
  const { page, world, shows } = await startAtAttack(t, ATTACK, { waiting: [{ ...ROUTE, state: "proposed", attacks: ["us-1-1"] }] });
  assert.equal(await page.locator(".actions [data-order=confirm]").count(), 0);
  world.waiting.push({ ...world.waiting[0], attacks: [ATTACK.id] });
  await shows(".actions [data-order=confirm]", "Confirm");
  await page.click(".actions [data-order=confirm]");
  assert.match(await page.innerText("#order-effect"), /proposes later needs another confirmation/);
});

test("a wide diversion whose narrower routes did not fit is amber, and counts as partial", limit, async (t) => {
  const { page, say, shows } = await start(t, { diversions: [{ ...ROUTE, reason: "partly diverted: its /24s do not fit" }], protection: { [ATTACK.id]: "part" } });
  await shows("#attacks .chip.waits", "diverted, in part");
  await say(0, "attack", 1);
  assert.match(await page.innerText(".tile[data-region=eu]"), /0 of 1 mitigated, 1 in part/);
});

test("a confirmation shows each rule that it approves", limit, async (t) => {
  const { page, shows } = await start(t, { waiting: [{ ...ROUTE, action: "flowspec", rule: "limit udp to 1000 bit/s", state: "proposed", attacks: [ATTACK.id] }] });
  await shows("#attacks button", "Confirm");
  await page.click("[data-order=confirm]");
  await shows("#order-effect", "filter 203.0.113.0/24 (limit udp to 1000 bit/s)");
});

test("a flood through two regions has one total in its view, also after its end", limit, async (t) => {
  const size = { bps: 14e9, peak_bps: 14e9, reported_bps: 14e9, reported_pps: 1e6 };
  const [own, other] = [{ ...ATTACK, ...size }, { ...ATTACK, ...size, id: "us-1-1", region: "us" }];
  const earlier = { ...other, id: "asia-1-1", region: "asia", began_ms: 1, ended_ms: 2 };
  const { page, shows } = await startAtAttack(t, own, { attacks: [own, other, earlier], diversions: [ROUTE] });
  await shows("[data-key=Now]", "28 Gbit/s");
  for (const attack of [own, other]) attack.ended_ms = SERVER_TIME + 1000;
  await page.reload();
  await shows("[data-key=Ended]", "UTC");
  assert.match(await page.innerText("#view dl"), /Peak\s+up to 28 Gbit.*Peak in eu\s+14 Gbit.*Also attacked in\s+us\s+Id/s);
});

test("an alarm on whole links leads to the attack that explains it, and has no row of its own beside that", limit, async (t) => {
  const alarm = { ...ATTACK, id: "eu-0-1", victim: null, basis: "links", ended_ms: SERVER_TIME, explained_by: ATTACK.id };
  const { page, world, shows, go } = await start(t, { attacks: [ATTACK, alarm] });
  world.answer = ({ pathname }) => (pathname === `/v1/attacks/${alarm.id}` ? alarm : undefined);
  await go(`#/attack/${alarm.id}`);
  await shows(`[data-key='Same flood as'] a[href='#/attack/${ATTACK.id}']`, "names its victim");
  await go("#/search");
  await shows("#view [role=status]", /^1 attack\./);
  assert.doesNotMatch(await page.innerText("#view"), /whole links/);
});

test("a router's unconfirmed floods are listed under its name, and their tile fits a phone", limit, async (t) => {
  const flood = { victim: "203.0.113.9/32", region: "eu", began_ms: SERVER_TIME, ended_ms: null, entrances: [9], shown_by: [], vectors: [], peak_reported_bps: 1, peak_reported_pps: 1 };
  const { page, say, shows, go } = await start(t, { unconfirmed: [flood], vantages: [{ vantage: 9, name: "edge9.ams" }] });
  await page.setViewportSize({ width: 360, height: 640 });
  await say(0, "clear", 2, { unconfirmed: [flood] });
  const [word, tile] = await Promise.all([" .state", ""].map((part) => page.locator(`.tile[data-region=eu]${part}`).evaluate((element, part) => (part ? element.scrollWidth : element.clientWidth), part)));
  assert.ok(word <= tile - 20, `${word} px in ${tile}`);
  await go("#/unconfirmed?vantage=9");
  await shows("#view-title", "router edge9.ams");
});

test("an attack's Release reaches every piece of its route", limit, async (t) => {
  const diversions = ["203.0.113.64/26", "203.0.113.128/25"].map((prefix) => ({ ...ROUTE, prefix, attacks: [ATTACK.id] }));
  const { page } = await startAtAttack(t, { ...ATTACK, victim: ROUTE.prefix }, { diversions });
  assert.equal(await page.getAttribute(".actions [data-order=release]", "data-prefix"), ROUTE.prefix);
});

test("a release that would bare another customer's attack names it, and waits for a second word", limit, async (t) => {
  const losses = ["eu-1-1 on 203.0.113.7", "eu-2-1 on 203.0.113.200 (<b>bank)"].map((attack) => ({ text: `the protection of ${attack}` }));
  const { page, world, shows, until } = await startAtAttack(t, ATTACK, { diversions: [{ ...ROUTE, attacks: [ATTACK.id] }], losses });
  let orders = 0;
  world.answer = ({ pathname }) => void (orders += Number(pathname === "/v1/admin/orders"));
  await page.click(".actions [data-order=release]");
  await page.click("#order-give");
  await shows("#order-losses", "eu-2-1 on 203.0.113.200 (<b>bank)");
  assert.match(await page.innerText("#order-losses"), /eu-1-1/);
  await page.click("#order-give");
  await page.check("#order-anyway");
  assert.equal(orders, 0);
  await page.click("#order-give");
  await until(() => orders > 0);
});

test("a release from an ended attack names the same victim's next attack", limit, async (t) => {
  const world = { diversions: [{ ...ROUTE, attacks: [ATTACK.id] }], losses: [{ text: "the protection of eu-3-1" }] };
  const { page, shows } = await startAtAttack(t, { ...ATTACK, ended_ms: ATTACK.began_ms + 1000 }, world);
  await page.click(".actions [data-order=release]");
  await page.click("#order-give");
  await shows("#order-losses", "eu-3-1");
});

test("a release is not done while a wider route stays", limit, async (t) => {
  const { shows, go, order } = await start(t, { diversions: [{ ...ROUTE, prefix: "203.0.112.0/23", action: "blackhole" }] });
  await go("#/mitigation");
  await order(".actions [data-order=release]", { kind: "release", prefix: ROUTE.prefix });
  await shows("#notice .waits", "blackhole 203.0.112.0/23");
});

test("an order that is sent again with another time says which time it has", limit, async (t) => {
  const { page, world, shows, go } = await start(t, { diversions: [ROUTE] });
  await go("#/mitigation");
  await shows(".actions [data-order=divert]", "Divert");
  await page.click(".actions [data-order=divert]");
  await page.fill("#order-prefix", ROUTE.prefix);
  let answer = 503;
  world.answer = ({ pathname }) => (pathname === "/v1/admin/orders" ? answer : undefined);
  await page.click("#order-give");
  await shows("#order-error", "Sending it again is safe");
  answer = { id: 1, kind: "divert", prefix: ROUTE.prefix, by: "noc", given_ms: SERVER_TIME, expires_ms: null };
  await page.selectOption("#order-for", "900");
  await page.click("#order-give");
  await shows("#notice .waits", "stands until it is released");
});

test("orders come and go with the stream, and a server that is behind brings none back", limit, async (t) => {
  const { page, say, shows, pass, connected } = await start(t);
  const pause = { id: 1, kind: "pause", prefix: null, attack: null, by: "noc", given_ms: SERVER_TIME, expires_ms: null };
  await shows("#attacks", "none");
  await connected();
  await say(0, "attack", 1, { orderChanges: { slot: 7, whole: false, standing: [pause], ended: [] } });
  await shows("#attacks", "paused");
  await say(0, "attack", 1, { orderChanges: { slot: 9, whole: false, standing: [], ended: [1] } });
  await say(1, "attack", 1, { orderChanges: { slot: 7, whole: true, standing: [pause], ended: [] } });
  await pass(300);
  assert.doesNotMatch(await page.innerText("#attacks"), /paused/);
});

test("a search lists unconfirmed floods too, and the routers that show them are named", limit, async (t) => {
  const flood = { victim: "198.51.100.9/32", region: "eu", customer: "<b>acme", began_ms: SERVER_TIME - 70_000, ended_ms: SERVER_TIME - 10_000 };
  const unconfirmed = [{ ...flood, entrances: [3], shown_by: [], vectors: ["ntp"], peak_reported_pps: 2e6, peak_reported_bps: 22e9 }];
  const vantages = [{ vantage: 3, name: "edge3", region: "eu", cell: "eu", state: "calm", unconfirmed: 1 }];
  const { page, shows, go } = await start(t, { attacks: [], unconfirmed, vantages });
  await go("#/search?prefix=198.51.100.0/24");
  await shows("#unconfirmed", /198.51.100.9<b>acmeNTP22 Gbit\/s, 2 Mpps.*1 min 0 seuedge3/);
  await go("#/routers");
  await shows("#routers-unconfirmed", "edge3 1 flood");
  await page.click("#routers-unconfirmed a");
  await shows("#view", /router edge3.*198.51.100.9/s);
});

test("a victim in two regions is one row with the reported total, and the sure size beside it", limit, async (t) => {
  const uneven = { ...ATTACK, id: "us-4-1", region: "us", vectors: ["ntp"], reported_bps: 5e9, peak_reported_bps: 5e9 };
  const { page, shows, go } = await start(t, { attacks: [ATTACK, uneven] });
  await shows("#attacks-table", /NTP \+ SYN6 Gbit\/s \(2 Gbit\/s sure\), 2 Mppsup to 6 Gbit.*us eu/);
  assert.equal(await page.locator("#attacks-table .victim").count(), 1);
  await page.setViewportSize({ width: 360, height: 700 });
  await assertFitsAPhone(page);
  await go("#eu");
  await shows("#attacks-table", /SYN1 Gbit\/s, 1 Mpps/);
  await go("#/search");
  await shows("#view", /up to 6 Gbit\/s \(2 Gbit\/s sure\).*eu us/);
});

test("a search names the times in which nobody was watching", limit, async (t) => {
  const unwatched = [{ region: "eu", cells: ["<b>ams"], from_ms: SERVER_TIME - 60_000, until_ms: null }];
  const { page, shows, go } = await start(t, { attacks: [], unwatched });
  await go("#/search?customer=acme");
  await shows("#unwatched", "Cell <b>ams of eu, from 2027-01-15 07:59:00 until now");
  assert.doesNotMatch(await page.innerText("#view"), /No attack matches/);
});

test("an ended attack's page takes its reported peak from the chart", limit, async (t) => {
  const { world, shows, go } = await start(t, { attacks: [] });
  const sizes = { from_ms: SERVER_TIME, step_ms: 1000, pps: [1e6], bps: [1e9], reported_pps: [5e6], reported_bps: [5e9], entrances: [] };
  world.answer = ({ pathname }) => ({ "/v1/attacks/eu-1-1": { ...ATTACK, ended_ms: SERVER_TIME + 900 }, "/v1/attacks/eu-1-1/sizes": sizes })[pathname];
  await go("#/attack/eu-1-1");
  await shows("[data-key=Peak]", "5 Gbit/s (1 Gbit/s sure), 5 Mpps");
});

test("a part of a customer's name leads to its attacks, with their ends and durations", limit, async (t) => {
  const ended = { ...ATTACK, customer: "Acme Hosting", ended_ms: SERVER_TIME + 5990 };
  const answer = ({ searchParams }) => (searchParams.get("customer") === ended.customer ? { attacks: [ended] } : undefined);
  const { page, shows, go } = await start(t, { attacks: [], prefixes: [{ customer: ended.customer }, { customer: "shop" }, {}], answer });
  await go("#/search?customer=acme");
  await shows("#namesakes", /1 customer:Acme Hosting$/);
  await page.click("#namesakes a");
  await shows("#view tr", /Acme Hosting.*08:00:055 s/);
});

test("the summary counts regions, and a released attack reads as released", limit, async (t) => {
  const { page, shows } = await start(t, { waiting: [{ ...ROUTE, attacks: [ATTACK.id], state: "refused", reason: "released by noc (order 1)" }] });
  assert.match(await page.innerText("#summary"), /2 regions under attack/i);
  await shows("[data-key=eu-1-1] .chip", /^divert released$/);
});

test("a region's panel does not call a router silent that abstains", limit, async (t) => {
  const cell = { cell: "ams", roster: 4, calm: 3, anomalous: 0, late: 0, silent: 1, clear_quorum: 3, witnesses: 0, witnesses_needed: 2, distance: 0, distance_threshold: null };
  const { shows, go } = await start(t, { cells: [cell] });
  await go("#eu");
  await shows("#cells [data-heading='silent or abstaining']", /^1$/);
});

test("an attack's page has shared routes and those ordered by hand, and its charts need no mouse", limit, async (t) => {
  const diversions = [{ ...ROUTE, attacks: ["eu-1-9", ATTACK.id], customer: "shop" }, { ...ROUTE, prefix: ATTACK.victim, action: "blackhole", by: "noc" }];
  const sizes = { from_ms: SERVER_TIME, step_ms: 1000, pps: [1, 1, 1], bps: [1, 1, 1], reported_pps: [1e6, 2e6, 3e6], reported_bps: [1e9, 2e9, 3e9] };
  const answer = ({ pathname }) => ({ "/v1/attacks/eu-1-1": { ...ATTACK, customer: "acme" }, "/v1/attacks/eu-1-1/sizes": sizes, "/v1/attacks/eu-1-1/profile": 404 })[pathname];
  const { page, shows, go } = await start(t, { diversions, answer });
  await go("#/attack/eu-1-1");
  await shows("#mitigation-now", /acme, shared with shop.*blackholed.*noc/);
  await shows(".sizes figcaption", "Bits a second");
  await page.locator(".sizes svg").first().focus();
  for (const [key, told] of [["ArrowLeft", "08:00:02: 3 Gbit/s"], ["Home", "08:00:00: 1 Gbit/s"], ["ArrowRight", "08:00:01: 2 Mpps"]]) {
    await page.keyboard.press(key);
    await shows(".sizes figcaption", told);
  }
  await page.locator(".sizes rect").last().dispatchEvent("click");
  await shows(".sizes figcaption", "3 Mpps");
});

test("an ended attack's page says when no server has its chart", limit, async (t) => {
  const answer = ({ pathname }) => (pathname === "/v1/attacks/eu-1-1" ? { ...ATTACK, ended_ms: SERVER_TIME + 900 } : undefined);
  const { shows, go } = await start(t, { attacks: [], answer });
  await go("#/attack/eu-1-1");
  await shows("#view", /Peak.*No server in reach holds this attack's chart/);
});
