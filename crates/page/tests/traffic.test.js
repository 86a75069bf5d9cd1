// Profiles and traffic, on the page and in the commands, from a real deployment. The tests follow each other.

import assert from "node:assert/strict";
import { appendFileSync, copyFileSync, readFileSync, readdirSync } from "node:fs";
import { join } from "node:path";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { BINARY, assertFitsAPhone, reads } from "./browser.js";
import { startSite } from "./site.js";

const limit = { timeout: 180_000 };
const CUSTOMER = "<b>Acme</b>";
const rules = `allow = ["10.0.0.0/16"]\n[[policy]]\naction = "divert"\n[output.scrubber]\nkind = "command"\nprogram = "/bin/true"\n`;
const site = await startSite(after, { regions: ["ams"], size: 4, customers: [CUSTOMER], rules });
const page = await site.browser.newPage();
page.setDefaultTimeout(90_000);
const errors = [];
page.on("pageerror", (error) => errors.push(error));
after(() => assert.deepEqual(errors, []));

const floodwatch = (line) => site.run(BINARY, `${line} --config site/admin.toml`);
const shows = (key, text) => page.locator(`[data-key="${key}"]`, { hasText: text }).waitFor();
const flood = { vector: "ntp", victim: "10.0.0.77", routers: site.routers.slice(0, 3), samples: 100, network: "198.51.100.0" };
let id;

async function fitsAPhone() {
  await page.setViewportSize({ width: 360, height: 700 });
  await page.waitForFunction(() => [...document.querySelectorAll("#view figure svg")].every((chart) => chart.viewBox.baseVal.width < 360));
  await assertFitsAPhone(page);
  await page.setViewportSize({ width: 1280, height: 720 });
}

async function look(subject) {
  await page.getByLabel("Address or customer").fill(subject);
  await page.keyboard.press("Enter");
}

test("the busiest host is listed, and explained", limit, async () => {
  site.floods.add({ vector: "web", victim: flood.victim, routers: site.routers, samples: 25 });
  await page.addInitScript((token) => sessionStorage.setItem("token", token), site.readToken);
  while (!(await page.goto(site.proxied).catch(() => undefined))?.ok()) await sleep(200);
  await reads(page, "ams", "clear");
  await page.getByRole("link", { name: "Traffic" }).click();
  await page.locator("#top tr:nth-child(2)", { hasText: `10.0.0.77${CUSTOMER}` }).filter({ hasText: /[34]\d\d kpps/ }).waitFor();
  await fitsAPhone();
  assert.match(floodwatch("top --by pps --limit 1"), /^10\.0\.0\.77\/32 +<b>Acme<\/b> /m);

  await page.getByRole("link", { name: "10.0.0.77", exact: true }).click();
  await page.getByText("traffic is usual for it").waitFor();
  await shows("Baseline", /\d kpps/);
  await fitsAPhone();
  assert.match(floodwatch("explain 10.0.0.77"), /Floor +20\.0 kpps or 30\.0 Mbit\/s/);
  await look("192.0.2.1");
  await page.getByText("No prefix in the list holds").waitFor();
  await look("10.0.0.0/24");
  await page.getByText("is not one address").waitFor();
});

test("a customer has a graph", limit, async () => {
  await look("nobody");
  await page.getByText('no customer named "nobody"').waitFor();
  await look(CUSTOMER.toLowerCase());
  await page.locator("#graph rect title", { hasText: /: (3[5-9]|4[0-6])\d kpps/ }).first().waitFor({ state: "attached" });
  assert.match(floodwatch(`traffic --customer ${CUSTOMER} --since 5m`), /Z +[\d.]+ Gbit\/s +\d+\.\d kpps/);
});

test("an attack shows what it is made of, what came before it, and what routers drop", limit, async () => {
  copyFileSync(new URL("../../../tests/fixtures/guards/table.mrt", import.meta.url), join(site.dir, "site/table.mrt"));
  appendFileSync(join(site.dir, "site/cluster.toml"), '\n[profiles]\nasn_file = "table.mrt"\n');
  site.run(BINARY, "init site --update");
  assert.match(floodwatch("apply site"), /changes the settings of profiles/);
  site.floods.add(flood);
  await page.getByRole("link", { name: "Wall" }).click();
  await page.locator("#attacks").getByRole("link", { name: flood.victim }).click();
  id = page.url().split("/").at(-1);
  await shows("Source networks", "198.51.100.0/24100%");
  await shows("Source ASNs", "AS64502100%");
  await shows("Source ports", "123100%");
  await shows("IP lengths", "256 to 511100%");
  await shows("Interfaces", /edge3\.ams xe-0\/0\/7[23]\d%/);
  await shows("Discarded by routers", /s0%/);
  await page.locator("figure text.before", { hasText: /\d+ (s|min) before/ }).first().waitFor();
  await fitsAPhone();
  flood.isDiscarded = true;
  await shows("Discarded by routers", "100%");
  assert.match(floodwatch(`attacks ${id}`), /^Source ports +123 \(100%\)$/m);
});


test("Wireshark reads its samples", limit, async () => {
  const [download] = await Promise.all([page.waitForEvent("download"), page.getByRole("button", { name: "Download the pcap" }).click()]);
  assert.equal(download.suggestedFilename(), `${id}.pcap`);
  floodwatch(`attacks ${id} --pcap flood.pcap`);
  for (const file of [await download.path(), "flood.pcap"]) {
    const rows = site.run("tshark", `-n -r ${file} -o ip.check_checksum:TRUE -T fields -e ip.dst -e udp.srcport -e ip.len -e ip.checksum.status -e _ws.malformed`);
    assert.deepEqual(new Set(rows.split("\n")), new Set(["10.0.0.77\t123\t468\t1\t", ""]));
  }
});

test("its profile, its chart and its route outlast each server's files in turn, and the controller's list", limit, async () => {
  await page.locator("#timeline", { hasText: "Sent to scrubber" }).waitFor();
  site.floods.delete(flood);
  await shows("state", "ended");
  /** Only the attack's last parts are JSON. */
  const isFiled = (k) => {
    const folder = join(site.dir, `site/data/s${k}`);
    const file = readdirSync(folder, { recursive: true }).find((name) => name.endsWith(`-${id}`));
    return file && readFileSync(join(folder, file)).includes("scrubb");
  };
  for (const k of [0, 1, 2]) while (!isFiled(k)) await sleep(200);
  site.controller.kill("SIGKILL");
  site.collector.kill("SIGKILL");
  const forget = (k) => page.request.delete(`https://${site.net}.${k + 1}:7401/v1/admin/controllers/ams-1`, { ignoreHTTPSErrors: true, headers: { Authorization: `Bearer ${site.adminToken}` } });
  for (const k of [0, 1, 2]) while (!(await forget(k)).ok()) await sleep(500);
  for (const k of [0, 1, 2]) {
    await site.restartServer(k, "telemetry", "charts.jsonl");
    while (!isFiled(k)) await sleep(200);
  }
  while (!(await page.reload())?.ok()) await sleep(200);
  await shows("Interfaces", "edge3.ams xe-0/0/7");
  await page.locator("#timeline", { hasText: "Sent to scrubber" }).waitFor();
  await page.locator("figure text.before").first().waitFor();
  assert.match(floodwatch(`traffic --customer ${CUSTOMER}`), /Gbit\/s/);
});
