// An operator's shift on a real deployment: by keyboard, on a phone's screen, and behind a proxy.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { assertFitsAPhone, reads, tile } from "./browser.js";
import { startSite } from "./site.js";

const CUSTOMER = "<img src=x> & Co";
const RULES = `allow = ["10.0.0.0/15"]
hold_s = 600

[[policy]]
action = "divert"
confirm = true

[output.scrubber]
kind = "command"
program = "/bin/true"
`;

const shows = (page, selector, text) => page.locator(selector, { hasText: text }).first().waitFor();

/** Tabs to what has that name, and presses Enter. */
async function press(page, role, name) {
  const target = page.getByRole(role, { name }).first();
  await target.waitFor();
  for (let tabs = 0; !(await target.evaluate((element) => element === document.activeElement)); tabs++) {
    assert.ok(tabs < 100, `the keyboard cannot reach ${name}`);
    await page.keyboard.press("Tab");
  }
  await page.keyboard.press("Enter");
}

/** Every query of the Grafana dashboard finds a series. */
async function assertTheDashboardIsFilled(site) {
  const { panels } = JSON.parse(readFileSync(new URL("../../../packaging/grafana/floodwatch.json", import.meta.url), "utf8"));
  for (const { expr } of panels.flatMap(({ targets }) => targets)) {
    // Nothing need have been dropped.
    const query = expr.replaceAll("$region", ".*").replaceAll("$__rate_interval", "1m").replace(/ > 0$/, "");
    for (let tries = 0; !(await site.query(query)).data?.result.length; tries++) {
      assert.ok(tries < 60, query);
      await sleep(500);
    }
  }
}

test("a flood is acknowledged, confirmed, released and looked up afterwards", { timeout: 600_000 }, async (t) => {
  const site = await startSite((stop) => t.after(stop), { regions: ["ams", "fra"], size: 8, customers: [CUSTOMER], rules: RULES });
  const errors = [];
  async function open(url, viewport) {
    const page = await site.browser.newPage({ viewport });
    page.setDefaultTimeout(90_000);
    page.on("pageerror", (error) => errors.push(error));
    while (!(await page.goto(url).then((answer) => answer.ok(), () => false))) await page.waitForTimeout(200);
    await page.fill("#token", site.readToken);
    await page.keyboard.press("Enter");
    return page;
  }
  const desk = await open(site.direct, { width: 1600, height: 900 });
  const phone = await open(site.proxied, { width: 390, height: 844 });
  await reads(desk, "ams", "clear");
  // The proxy may be all that a phone reaches.
  await phone.route(/^https:/, (route) => route.abort());
  await phone.reload();
  await reads(phone, "ams", "clear");
  await shows(phone, "#servers", "One live stream");

  const flood = { vector: "ntp", victim: "10.0.0.77", routers: site.routers.slice(0, 3), samples: 300 };
  site.floods.add(flood);
  site.routers.at(-1).isSilent = true;
  await shows(phone, "#attacks tr", /10\.0\.0\.77.*<img src=x> & Co.*NTP.*divert proposed/);
  await shows(desk, "#alerts", "1 proposal to confirm");
  await shows(desk, ".tile", /fra.*1 of 8 unheard/);
  await assertFitsAPhone(phone);

  await press(desk, "button", "Acknowledge 10.0.0.77");
  for (const text of ["<b>Kim", "ticket 4711"]) await desk.keyboard.type(text).then(() => desk.keyboard.press("Tab"));
  await desk.keyboard.press("Enter");
  await shows(desk, "#order-error", "may not give orders");
  await desk.keyboard.type(`${site.adminToken}\n`);
  await shows(phone, "#attacks tr", "✓ <b>Kim");

  await phone.getByRole("button", { name: "Confirm" }).click();
  await assertFitsAPhone(phone);
  await phone.getByLabel("An operator's token").fill(site.noorsToken);
  await phone.click("#order-give");
  await shows(desk, "#attacks tr", "diverted");
  // On a busy machine a lease can run out, and the tile then rightly counts nothing.
  assert.match(await tile(desk, "ams").and(desk.locator(".attack")).innerText(), /1 of 1 mitigated/);
  await assertTheDashboardIsFilled(site);

  await press(desk, "link", /^10.0.0.77$/);
  await press(desk, "button", /^Divert/);
  await desk.keyboard.press("ControlOrMeta+a");
  await desk.keyboard.type("10.0.9.1/24");
  await desk.getByLabel("An operator's token").fill(site.adminToken);
  await desk.keyboard.press("Enter");
  await shows(desk, "#order-error", "did you mean 10.0.9.0/24?");
  await desk.keyboard.press("Escape");
  await press(desk, "button", /^Release/);
  await desk.getByLabel("An operator's token").fill(site.adminToken);
  await desk.keyboard.press("Enter");
  await shows(desk, "#order-losses", "on 10.0.0.77");
  await desk.check("#order-anyway").then(() => desk.click("#order-give"));
  await shows(desk, "#timeline", "Withdrawn from scrubber");
  site.floods.delete(flood);
  await shows(desk, "#view .badge", "ended");
  await desk.keyboard.press("Escape");
  await press(desk, "link", /^fra/);
  await shows(desk, "#region:focus", "1 abstaining: edge8.fra");
  await desk.keyboard.press("Escape");
  await shows(desk, ".tile:focus", "fra");

  await phone.getByRole("link", { name: "Search" }).click();
  await phone.getByLabel("Prefix or address").fill("10.0.0.0/8");
  await phone.getByLabel("Customer", { exact: true }).fill(CUSTOMER);
  await phone.getByLabel("From").fill("2020-01-01T00:00");
  await phone.getByRole("button", { name: "Search" }).click();
  await shows(phone, "#view tr", "10.0.0.77");
  await assertFitsAPhone(phone);
  await phone.getByRole("link", { name: "10.0.0.77" }).last().click();
  await phone.reload();
  await shows(phone, "#timeline", /began.*Acknowledged.*ticket 4711.*<b>Kim.*Confirmed.*noor.*Sent to scrubber.*noor.*release.*<b>Kim.*Withdrawn/);
  await shows(phone, "#entrances tr", /edge1\.ams.*bit\/s/);
  await phone.getByRole("img", { name: /Bits a second, up to [\d.]+ Gbit/ }).waitFor();
  assert.match(await phone.innerText("dl"), /Ended.*UTC.*Peak\s+[\d.]+ Gbit.*Source ports\s+123/s);
  await assertFitsAPhone(phone);

  const link = new URL(phone.url()).hash;
  await phone.getByRole("link", { name: "Routers" }).click();
  await shows(phone, "#view li", "edge8.fra");
  await assertFitsAPhone(phone);
  site.controller.kill("SIGKILL");
  await phone.getByRole("link", { name: "Controller ams-1 is down" }).click();
  await shows(phone, "#view tr", /ams-1.*down for/);
  await assertFitsAPhone(phone);

  // The server that both pages came from loses the charts of sizes, and the others do not. Its profile has the bits.
  await site.restartServer(0, "charts.jsonl");
  for (const page of [desk, phone]) await page.evaluate((link) => (location.hash = link), link);
  await desk.getByRole("img", { name: /Packets a second/ }).waitFor();
  await shows(phone, "#view", /Peak.*Bits a second.*offered/);
  assert.equal(await phone.getByRole("img", { name: /Packets a second/ }).count(), 0);
  assert.deepEqual([errors, await phone.locator("main img, main b b").count()], [[], 0]);
});
