// A customer's page and report, from a real deployment. The tests follow each other.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { assertFitsAPhone, reads } from "./browser.js";
import { startSite } from "./site.js";

const limit = { timeout: 180_000 };
const CUSTOMER = "<b>a&c#me</b>";
const HIDDEN = /edge\d|ams-1\b(?!-)|scrubber|noor|secret|bank|10\.0\.1\.|10\.0\.0\.0\/23/;
const rules = `allow = ["10.0.0.0/16"]\n[[policy]]\naction = "flowspec"\n[output.scrubber]\nkind = "command"\nprogram = "/bin/true"\n`;
const site = await startSite(after, { regions: ["ams"], size: 4, customers: [CUSTOMER, "bank"], rules });
const errors = [];
after(() => assert.deepEqual(errors, []));

const floodwatch = (line, holder = "admin") => site.floodwatch(`${line} --config site/${holder}.toml`);
const tokenOf = (name) => /^token = "(.*)"/m.exec(readFileSync(join(site.dir, `site/tokens/${name}.toml`), "utf8"))[1];
const flood = { vector: "ntp", victim: "10.0.0.77", routers: site.routers.slice(0, 3), samples: 100, network: "198.51.100.0", isDiscarded: true };

async function signIn(token, address = site.proxied) {
  const page = await site.browser.newPage();
  page.setDefaultTimeout(90_000);
  page.on("pageerror", (error) => errors.push(error));
  while (!(await page.goto(address).catch(() => undefined))?.ok()) await sleep(200);
  await page.locator("#token").fill(token);
  await page.getByRole("button", { name: "Connect" }).click();
  return page;
}

const shows = (page, key, text) => page.locator(`[data-key="${key}"]`, { hasText: text }).waitFor();
let [operator, customer, id] = [];

test("a customer signs in at the usual address, and sees its attack, what was done and what was dropped", limit, async () => {
  site.floods.add({ vector: "web", victim: flood.victim, routers: site.routers, samples: 25 });
  operator = await signIn(site.readToken);
  await reads(operator, "ams", "clear");
  site.floodwatch(`token add site portal --role customer --customer ${CUSTOMER}`);
  floodwatch("apply site");
  site.floods.add(flood).add({ ...flood, victim: "10.0.1.5" });
  const answers = [];
  customer = await signIn(tokenOf("portal"));
  customer.on("response", (response) => response.url().includes("/v1/") && answers.push(response.text().catch(() => "")));
  await customer.locator("#report tr", { hasText: /10\.0\.0\.77.*still open.*GB \((9\d|100)%\).*flowspec 10\.0\.0\.77\/32 \(discard udp.* after [\d.]+ s/ }).waitFor();
  assert.equal(await customer.locator("#view-title").innerText(), `Attacks on ${CUSTOMER}`);
  await shows(customer, "Mitigated", "1 of 1 attack");
  await customer.getByRole("link", { name: "Last hour" }).click();
  await customer.locator("#all-traffic rect title", { hasText: /[MG]bit\/s/ }).first().waitFor({ state: "attached" });
  assert.ok(await customer.locator("#whose").isHidden());
  await customer.setViewportSize({ width: 360, height: 700 });
  await customer.waitForFunction(() => [...document.querySelectorAll("#view figure svg")].every((chart) => chart.viewBox.baseVal.width < 360));
  await assertFitsAPhone(customer);
  await customer.setViewportSize({ width: 1280, height: 720 });

  floodwatch("divert 10.0.0.0/23 --note secret", "tokens/noor");
  await customer.getByRole("link", { name: flood.victim }).click();
  id = customer.url().split("=").at(-1);
  await shows(customer, "Source ports", "123100%");
  await shows(customer, "Dropped", /Gbit\/s/);
  await customer.locator("#done tr", { hasText: /^divert 10\.0\.0\.(77\/32|0\/24).*in forceoperator$/ }).first().waitFor();
  await customer.locator(".sizes figcaption", { hasText: "dropped" }).waitFor();
  const [download] = await Promise.all([customer.waitForEvent("download"), customer.getByRole("button", { name: "Download the pcap" }).click()]);
  const rows = site.run("tshark", `-n -r ${await download.path()} -T fields -e ip.dst -e eth.src -e vlan.id`);
  assert.deepEqual(new Set(rows.split("\n")), new Set(["10.0.0.77\t02:00:00:00:00:01\t", ""]));
  const printed = [`attacks ${id}`, `attacks ${id} --effect --json`, "attacks --all --csv", "traffic", "report"].map((line) => floodwatch(line, "tokens/portal"));
  assert.doesNotMatch(printed[0], /ENTRANCE +VANTAGE/);
  for (const text of [...printed, ...(await Promise.all(answers)), await customer.locator("body").innerText()]) assert.doesNotMatch(text, HIDDEN);
});

test("the report outlasts the attack, its routes and a server, and an operator reads the same one", limit, async () => {
  site.floods.clear();
  await shows(customer, "Lasted", /\d/);
  assert.throws(() => floodwatch("report --since 2999-01-01", "tokens/portal"), /since is in the future/);
  floodwatch("release 10.0.0.0/23");
  await customer.locator("#done tr", { hasText: "in force" }).first().waitFor({ state: "detached" });
  const before = JSON.parse(floodwatch("report --json", "tokens/portal")).attacks[0];
  await site.restartServer(0);
  const [later] = JSON.parse(floodwatch(`report --customer ${CUSTOMER} --since 1h --json`)).attacks;
  assert.deepEqual(later.mitigation, before.mitigation);
  assert.ok(later.discarded_bytes > 1e9 && later.mitigation.length > 1);
  await operator.goto(`${site.proxied}#/attack/${id}`);
  await operator.getByRole("link", { name: "For this customer" }).click();
  await shows(operator, "Dropped by routers", /GB, known for 1 of 1 attack/);
  await operator.getByLabel("Customer").fill("nobody");
  await operator.getByRole("button", { name: "Show" }).click();
  await operator.getByText('the prefix list has no customer "nobody"').waitFor();
});

test("a link to an attack takes its customer there, and an expired token says so and leaves nothing on the screen", limit, async () => {
  const linked = await signIn(tokenOf("portal"), `${site.proxied}#/attack/${id}`);
  await linked.locator("#done tr", { hasText: "flowspec" }).first().waitFor();
  site.floodwatch("token add site brief --role customer --customer bank --for 2s");
  floodwatch("apply site");
  const brief = await signIn(tokenOf("brief"), `${site.proxied}report`);
  await brief.getByText(/the token of brief expired at/).waitFor();
  await brief.locator("#main").waitFor({ state: "hidden" });
  assert.equal(await brief.locator("#view-body").textContent(), "");
});
