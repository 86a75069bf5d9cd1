// What can be read and reached on screens of each size, against scripted servers.

import assert from "node:assert/strict";
import { test } from "node:test";
import { assertFitsAPhone, tile } from "./browser.js";
import { SERVER_TIME } from "./scripted.js";
import { ATTACK, ROUTE, limit, start } from "./stage.js";

const V6 = "2001:db8:aaaa:bbbb:cccc:dddd:eeee:ffff";
const attack = (k, more) => ({ ...ATTACK, id: `eu-${k + 1}-1`, victim: `10.12.${k >> 8}.${k & 255}/32`, customer: `shop ${k % 7}`, ...more });
const many = (count, make) => Array.from({ length: count }, (_, k) => make(k));
const doubt = (k, more) => ({
  ...{ victim: `10.9.${k >> 8}.${k & 255}/32`, region: "eu", customer: null, began_ms: SERVER_TIME, ended_ms: null, entrances: [1], vectors: ["ntp"] },
  ...{ shown_by: [{ vantage: 1, name: "r1" }], peak_reported_pps: 1e5, peak_reported_bps: 1e9, ...more },
});
const column = (page, list, heading) => page.locator(`${list} td[data-heading="${heading}"]`).allInnerTexts();
const REGIONS = ["ams", "fra", "lon", "par", "nyc", "sfo", "sin", "syd", "tyo", "gru"];

/** Twelve regions, 300 attacks of seven customers, and 20 unconfirmed floods. */
async function busyWall(t, size) {
  const stage = await start(t, { attacks: many(300, attack), unconfirmed: many(20, doubt) });
  await stage.page.setViewportSize(size);
  const refresh = () => stage.say(0, "attack", 1, { beside: REGIONS, unconfirmed: many(16, (k) => ({ victim: doubt(k).victim, vantages: 1, bps: 1e9 })) });
  const listed = stage.page.locator("#floor > section:has(td)");
  await stage.until(async () => (await stage.pass(200), await refresh(), (await listed.count()) === 3));
  await refresh();
  return { ...stage, refresh };
}

/** The addresses that are drawn on more than one line. */
const brokenAddresses = (page) =>
  page.evaluate(() => {
    const [walker, broken] = [document.createTreeWalker(document.body, NodeFilter.SHOW_TEXT), []];
    while (walker.nextNode()) {
      for (const { 0: address, index } of walker.currentNode.data.matchAll(/(10\.[\d.]+|2001:[\da-f:]+)(\/\d+)?/g)) {
        const range = new Range();
        range.setStart(walker.currentNode, index);
        range.setEnd(walker.currentNode, index + address.length);
        if (range.getClientRects().length > 1) broken.push(address);
      }
    }
    return broken;
  });

for (const [width, height] of [[1366, 650], [1440, 800], [1920, 1080]]) {
  test(`in a campaign with unconfirmed floods, each tile and a row of each list show at ${width} by ${height}`, limit, async (t) => {
    const { page } = await busyWall(t, { width, height });
    const hidden = await page.evaluate(() => {
      const isInside = (part, whole) => {
        const [own, around] = [part, whole].map((element) => element.getBoundingClientRect());
        return own.top >= around.top - 1 && own.bottom <= Math.min(around.bottom, innerHeight) + 1;
      };
      const lines = [...document.querySelectorAll(".tile > *")].filter((line) => line.checkVisibility() && !isInside(line, line.parentElement));
      const lists = [...document.querySelectorAll("#floor > section:not([hidden])")].filter((list) => !isInside(list.querySelector("td"), list));
      return [...lines.map((line) => line.textContent), ...lists.map((list) => list.id)];
    });
    assert.deepEqual(hidden, []);
    assert.match(await tile(page, "eu").innerText(), /300 attacks.*16 or more/s);
  });
}

test("on a phone, the skip leads to the largest attacks, and a low tile to its region's state", limit, async (t) => {
  const { page, until, refresh } = await busyWall(t, { width: 375, height: 667 });
  const isOnScreen = (selector) => page.locator(selector).first().boundingBox().then(({ y }) => y >= -1 && y < 667);
  await assertFitsAPhone(page);
  await page.click("#to-attacks");
  assert.ok(await isOnScreen("#attacks td"));
  await tile(page, "gru").click();
  await until(() => refresh().then(() => page.isVisible("#region")));
  assert.ok(await isOnScreen("#region-status"));
});

test("no address breaks across lines", limit, async (t) => {
  const customer = "A customer with a rather long name, Incorporated";
  const attacks = [attack(0, { victim: `${V6}/128`, customer, vectors: ["ntp", "memcached", "dns"] }), attack(1, { victim: "10.125.0.0/16", customer })];
  const diversions = attacks.map(({ id, victim }) => ({ ...ROUTE, prefix: victim, customer, attacks: [id], since_ms: 1, rule: "discard udp from port 123 over 300 bytes" }));
  const { page, world, shows, go } = await start(t, { attacks, diversions });
  world.answer = ({ pathname }) => (pathname === "/v1/attacks/eu-1-1" ? attacks[0] : undefined);
  await page.setViewportSize({ width: 1280, height: 720 });
  for (const view of ["#/search", "#/mitigation", "#/attack/eu-1-1"]) {
    await go(view);
    await shows("#view td", V6);
    assert.deepEqual(await brokenAddresses(page), [], view);
  }
});

test("a report has its headings above their parts, and prints as a table with whole addresses", limit, async (t) => {
  const row = (k) => ({ ...attack(k), ids: [`eu-${k}-1`], peak_reported_pps: 1e6, peak_reported_bps: 1e9, offered_bytes: null, discarded_bytes: null, protection: "whole" });
  const attacks = many(3, (k) => ({ ...row(k + 200), mitigation: [{ action: "divert", prefix: "10.125.0.0/16", rule: null, since_ms: SERVER_TIME, withdrawn_ms: null }] }));
  const { page, world, shows } = await start(t);
  const counts = { attack_count: 3, mitigated_count: 3, partly_mitigated_count: 0, under_attack_ms: 1, peak_reported_pps: 1, peak_reported_bps: 1, discarded_bytes: null };
  const answers = { "/v1/report": { customer: "acme", since_ms: 0, until_ms: 1, attacks, ...counts }, "/v1/traffic": { from_ms: 0, step_ms: 1, pps: [1, 1], bps: [1, 1] } };
  world.answer = ({ pathname }) => answers[pathname];
  await page.goto(new URL("report.html", page.url()).href);
  await shows("#view figure", "");
  const [heading, chart] = await Promise.all([page.getByText("All traffic"), page.locator("#view figure").first()].map((part) => part.boundingBox()));
  assert.ok(heading.y + heading.height <= chart.y);
  await page.emulateMedia({ media: "print" });
  await page.setViewportSize({ width: 700, height: 1000 });
  assert.ok(await page.isVisible("#report thead th"));
  assert.deepEqual(await brokenAddresses(page), []);
});

test("a filter takes a customer with words, and a router's name, and goes with its last row", limit, async (t) => {
  const attacks = many(20, (k) => attack(k, { vectors: [k < 7 ? "ntp" : "syn"], entrances: [k === 3 ? 2 : 1] }));
  const { page, world, shows, until } = await start(t, { attacks, vantages: [{ vantage: 2, name: "edge-two" }] });
  await shows("#attacks input", "");
  for (const [filter, found] of [["customer:shop 1", 3], ["customer:shop 1 syn", 2], ["ntp customer:shop 1", 1], ["edge-two", 1]]) {
    await page.fill("#attacks input", filter);
    await shows("#attacks-title", `attacks${found} found`);
  }
  await page.fill("#attacks input", "customer:shop 1");
  await shows("#attacks-title", "3 found");
  world.attacks = [attack(30)];
  await until(async () => `${await column(page, "#attacks", "victim")}` === "10.12.0.30");
});

test("customers rank by the sure size, a flood through two regions counts once, and the loud router is named", limit, async (t) => {
  const lifted = { customer: "lifted", bps: 1.6e9, reported_bps: 81.6e9, peak_reported_bps: 81.6e9, entrance_rates: [{ vantage: 9, bps: 80e9, pps: 1 }] };
  const both = { customer: "both", victim: "10.5.0.1/32", bps: 2e9, peak_bps: 2e9 };
  const attacks = [attack(0, lifted), attack(1, both), attack(2, { ...both, id: "us-1-1", region: "us", vectors: ["ntp"] }), ...many(4, (k) => attack(k + 3, { customer: null, bps: 1e6 }))];
  const { page, shows, go } = await start(t, { attacks });
  await shows("#customers-title", "2 customers under attack");
  assert.deepEqual(await column(page, "#customers", "now"), ["4 Gbit/s", "81.6 Gbit/s (1.6 Gbit/s sure)", "4 Mbit/s"]);
  assert.deepEqual(await column(page, "#customers", "attacks"), ["1", "1", "4"]);
  assert.equal((await column(page, "#customers", "largest"))[0], "10.5.0.1 SYN + NTP, peak up to 4 Gbit/s");
  await go("#/routers");
  await shows("#routers-loud li", /^#9 10\.12\.0\.0$/);
});

test("an attack shows the vectors, ports, start and notes of all its regions", limit, async (t) => {
  const parts = [{ ...ATTACK, vectors: ["ntp"], source_ports: [123] }, { ...ATTACK, id: "us-1-1", region: "us", vectors: ["dns"], source_ports: [53], began_ms: SERVER_TIME - 8000 }];
  const { world, shows, go } = await start(t, { attacks: parts });
  const answers = { "/v1/attacks/eu-1-1": parts[0], "/v1/attacks/us-1-1/notes": { notes: [{ by: "noc", at_ms: 1, text: "ticket 4711" }] } };
  world.answer = ({ pathname }) => answers[pathname];
  await go("#/attack/eu-1-1");
  await shows("#view dl", /Began2027-01-15 07:59:52.*VectorsNTP \+ DNSSource ports123, 53/);
  await shows("#notes", "ticket 4711");
});

test("a search turns to the top of its next page, and Back returns to that page", limit, async (t) => {
  const { page, shows, until } = await start(t, { attacks: many(250, (k) => attack(k, { began_ms: SERVER_TIME - k, ended_ms: SERVER_TIME })) });
  const begins = (victim) => until(async () => (await column(page, "#view", "victim"))[0] === victim);
  await page.click("#views a[href='#/search']");
  await begins("10.12.0.0");
  await page.getByRole("button", { name: "Older" }).click();
  await begins("10.12.0.100");
  assert.deepEqual(await page.evaluate(() => [document.activeElement.id, document.activeElement.scrollTop]), ["view", 0]);
  await page.getByRole("link", { name: "10.12.0.100" }).click();
  await shows("#view-title", /^(?!Search)/);
  await page.goBack();
  await begins("10.12.0.100");
});

test("many small unconfirmed floods hide no large one from a search, and all can be reached", limit, async (t) => {
  const [small, large] = [many(100, doubt), doubt(999, { peak_reported_bps: 50e9 })];
  const { page, world, shows, go } = await start(t);
  world.answer = ({ pathname, searchParams: query }) => {
    if (pathname !== "/v1/unconfirmed") return undefined;
    if (query.has("per_router")) return { unconfirmed: [small[0], large] };
    return query.get("before") === "second" ? { unconfirmed: [large] } : { unconfirmed: small, next: "second" };
  };
  await go("#/search");
  await shows("#largest-unconfirmed tr:nth-child(2)", "50 Gbit/s");
  await page.locator("#unconfirmed").getByRole("button", { name: "Older" }).click();
  await shows("#unconfirmed", /1 older flood.*50 Gbit\/s.*Newer$/);
});

test("renewing expected traffic keeps its ceiling and does not shorten it", limit, async (t) => {
  const row = { prefix: "10.5.0.1/32", traffic: "udp to port 5004", ceiling_pps: 1000, ceiling_bps: 1.5e6, expires_ms: SERVER_TIME + 300 * 86_400_000, by: "noc", note: null };
  const { page, shows, go, until } = await start(t, { expectations: [row], base: "b" });
  await go("#/expected");
  await shows("#view button", "Renew");
  await page.getByRole("button", { name: "Renew" }).click();
  await page.locator("dialog.form [name=note]").evaluate((field) => (field.value = "from\ta sheet"));
  let sent;
  page.on("request", (request) => (sent ??= request.postDataJSON()?.add[0]));
  await page.click("dialog.form .give");
  await until(() => sent);
  assert.deepEqual([sent.ceiling_bps, Math.round(sent.for_s / 86_400), sent.note], [1.5e6, 300, "from a sheet"]);
});

test("an address in no listed prefix is not expected", limit, async (t) => {
  const { page, shows, go } = await start(t, { expectations: [], finding: "unlisted" });
  await go("#/expected");
  await shows("#view button", "Expect traffic");
  await page.getByRole("button", { name: "Expect traffic" }).click();
  await page.fill("dialog.form [name=prefix]", "198.51.100.7");
  await page.fill("dialog.form [name=traffic]", "udp to port 5004");
  await page.click("dialog.form .give");
  await shows("dialog.form .stale", "198.51.100.7 is in no listed prefix");
});

test("a tab that was away while another signed out is signed out when it comes back", limit, async (t) => {
  const { page } = await start(t);
  const other = await page.context().newPage();
  await other.goto(page.url());
  for (const tab of [page, other]) await tab.evaluate(() => sessionStorage.setItem("token", "a-readers")).then(() => tab.reload());
  await page.goto("about:blank");
  await Promise.all([other.waitForEvent("load"), other.getByRole("button", { name: "Sign out" }).click()]);
  await page.goBack();
  assert.equal(await page.evaluate(() => sessionStorage.getItem("token")), null);
});

test("a lone server lacks a quorum, a region's name may be in capitals, and a time to come is said to be so", limit, async (t) => {
  const { page, world, shows, go, say } = await start(t);
  const server = (k) => ({ name: `s${k}`, api: new URL(page.url()).origin, member: true, reachable: !k, ready: false });
  await go("#EU");
  await say(0, "attack", 1);
  assert.equal(await page.textContent("#region-name"), "eu");
  world.answer = ({ pathname }) => (pathname === "/v1/cluster" ? { servers: many(3, server) } : pathname === "/v1/traffic" ? 400 : undefined);
  await shows("#servers", "s0 no quorum");
  await go("#/traffic?at=2031-01-01T00:00");
  await shows("#view .advisory", "still to come");
});
