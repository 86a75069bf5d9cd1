// What the page asks before an order, what it sends, and what it then says, at a real deployment. The tests follow each other.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { reads } from "./browser.js";
import { startSite } from "./site.js";

const limit = { timeout: 180_000 };
const rules = `allow = ["10.0.0.0/16"]
hold_s = 0
max_routes = 2
max_rules = 2

[[policy]]
customers = ["bank"]
confirm = true

[[policy]]
customers = ["bank"]
action = "blackhole"
confirm = true

[[policy]]
customers = ["shop", "mall"]
action = "flowspec"

[output.edge]
kind = "command"
program = "/bin/true"
actions = ["divert", "blackhole", "flowspec"]
`;
const site = await startSite(after, { regions: ["ams"], size: 4, customers: ["acme", "bank", "shop", "mall"], rules });
const page = await site.browser.newPage({ viewport: { width: 1600, height: 1000 } });
page.setDefaultTimeout(Number(process.env.PATIENCE_MS ?? 90_000));
const errors = [];
page.on("pageerror", (error) => errors.push(error));
after(() => assert.deepEqual(errors, []));

const floodwatch = (line) => site.floodwatch(`${line} --config site/tokens/noor.toml`);
const listed = () => JSON.parse(floodwatch("diversions --json"));
const inForce = () => listed().diversions.map(({ action, prefix }) => `${action} ${prefix}`);
/** A spare rule for fragments takes any place that is free. */
const ntpRules = () => listed().diversions.filter(({ rule }) => rule === "discard udp from port 123 over 300 bytes").map(({ prefix }) => prefix);
const shows = (selector, text) => page.locator(selector, { hasText: text }).first().waitFor();
const flood = (victim, vector = "syn") => site.floods.add({ vector, victim, routers: site.routers, samples: vector === "syn" ? 300 : 40 });
const insist = () => page.check("#order-anyway").then(() => page.click("#order-give"));

async function until(t, isSo) {
  while (!isSo()) await sleep(100, null, { signal: t.signal });
}

async function press(name, prefix) {
  await page.getByRole("button", { name }).first().click();
  if (prefix) await page.fill("#order-prefix", prefix);
  await page.fill("#order-token", site.noorsToken);
}

const give = (name, prefix) => press(name, prefix).then(() => page.click("#order-give"));

async function calmDown(t) {
  site.floods.clear();
  await until(t, () => !JSON.parse(floodwatch("attacks --open --json")).attacks.length);
  floodwatch("release 10.0.0.0/16");
  await until(t, () => !inForce().length);
  await page.reload();
}

test("a blackhole that is mistyped as a /16 names its customers, and is not sent", limit, async (t) => {
  while (!(await page.goto(site.direct).then((answer) => answer.ok(), () => false))) await sleep(200);
  await page.fill("#token", site.readToken);
  await page.keyboard.press("Enter");
  await reads(page, "ams", "clear");
  flood("10.0.0.7");
  await until(t, () => inForce().length);
  await page.getByRole("link", { name: "10.0.0.7", exact: true }).click();
  await give(/^Blackhole/, "10.0.0.0/16");
  await shows("#order-losses", /discards all traffic to 10.0.0.0\/16.*acme.*bank.*mall.*shop/);
  await page.click("#order-cancel");
  assert.deepEqual(listed().orders, []);
});

test("a release can be taken back", limit, async () => {
  await page.evaluate(() => (location.hash = "#/mitigation"));
  await give(/^Release 10.0.0.0\/24/);
  await insist();
  await shows("#notice .plain", "It is withdrawn");
  await give(/^Take that back/);
  await shows("#notice .done", "In force: divert 10.0.0.0/24");
});

test("a diversion at a full budget first names the attack that would lose its route", limit, async (t) => {
  await give(/^Divert/, "10.0.8.0/24");
  await shows("#notice .done", /10.0.8.0.*in force/);
  await give(/^Divert/, "10.0.9.0/24");
  await shows("#order-losses", /budget is full.*leaves 1 attack unprotected.*on 10.0.0.7 \(acme\).*divert 10.0.0.0\/24/);
  assert.deepEqual(inForce(), ["divert 10.0.0.0/24", "divert 10.0.8.0/24"]);
  await insist();
  await until(t, () => inForce().join() === "divert 10.0.8.0/24,divert 10.0.9.0/24");
});

test("a release names the manual orders of its own prefix", limit, async (t) => {
  floodwatch("filter 10.0.8.0/24 --protocol gre");
  await give(/^Release$/, "10.0.8.0/24");
  await shows("#order-losses", /2 manual routes.*divert 10.0.8.0\/24, from noor, for good.*discard gre.*for good/);
  await page.click("#order-cancel");
  await calmDown(t);
});

test("a release names the proposals inside it", limit, async (t) => {
  flood("10.0.1.7");
  await until(t, () => listed().waiting.filter(({ state }) => state === "proposed").length === 2);
  await give(/^Release$/, "10.0.1.0/24");
  await shows("#order-losses", "blackhole 10.0.1.7/32, which is proposed");
  await page.click("#order-cancel");
});

test("a row's Confirm approves only that row, and its notice is amber while a pause keeps the route away", limit, async () => {
  await press(/^Confirm 10.0.1.0\/24/);
  assert.doesNotMatch(await page.innerText("#order-effect"), /blackhole/);
  floodwatch("release --all");
  await page.click("#order-give");
  await shows("#notice .waits", /Confirm.*paused by noor/);
  floodwatch("resume");
  await shows("#notice .done", /In force: divert 10.0.1.0\/24\. $/);
  assert.deepEqual([inForce(), listed().waiting.map(({ action, state }) => [action, state])], [["divert 10.0.1.0/24"], [["blackhole", "proposed"]]]);
});

test("the release of a merged rule stops that filtering, and leaves another customer's rule", limit, async (t) => {
  await calmDown(t);
  ["10.0.2.1", "10.0.2.2", "10.0.2.3", "10.0.3.1"].forEach((host) => flood(host, "ntp"));
  await until(t, () => inForce().join() === "flowspec 10.0.2.0/30,flowspec 10.0.3.1/32" && listed().diversions[0].attacks.length === 3);
  await give(/^Release 10.0.2.0\/30/);
  await shows("#order-losses", "leaves 3 attacks unprotected");
  await insist();
  await shows("#notice .plain", "It is withdrawn");
  assert.deepEqual(ntpRules(), ["10.0.3.1/32"]);
});

test("the release of a manual rule leaves the like rule of a policy inside it", limit, async (t) => {
  floodwatch("filter 10.0.3.0/24 --protocol udp --source-port 123 --length 301-65535");
  await until(t, () => ntpRules().length === 2);
  await give(/^Release 10.0.3.0\/24/);
  await insist();
  await shows("#notice .plain", /10.0.3.0\/24.*It is withdrawn/);
  assert.deepEqual(ntpRules(), ["10.0.3.1/32"]);
});
