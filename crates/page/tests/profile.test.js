// An attack's profile and the effect of its rules, on the page and in the commands, from a real deployment. The tests follow each other.

import assert from "node:assert/strict";
import { appendFileSync, copyFileSync, readFileSync, readdirSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { assertFitsAPhone, reads } from "./browser.js";
import { startSite } from "./site.js";

const limit = { timeout: 180_000 };
const rules = `allow = ["10.0.0.0/16"]\n[[policy]]\naction = "flowspec"\n[output.edge]\nkind = "command"\nprogram = "/bin/true"\n`;
const site = await startSite(after, { regions: ["ams"], size: 4, customers: ["acme"], rules });
site.routers[2].namesItsPort = true;
const page = await site.browser.newPage();
page.setDefaultTimeout(90_000);
const errors = [];
page.on("pageerror", (error) => errors.push(error));
after(() => assert.deepEqual(errors, []));

const floodwatch = (line) => site.floodwatch(`${line} --config site/admin.toml`);
const shows = (key, text) => page.locator(`[data-key="${key}"]`, { hasText: text }).waitFor();
const flood = { vector: "ntp", victim: "10.0.0.77", routers: site.routers.slice(0, 3), samples: 100, network: "198.51.100.0" };
const files = (k) => readdirSync(join(site.dir, `site/data/s${k}`), { recursive: true }).filter((name) => /^profiles\/\d+\/./.test(name));
const sourcesIn = (file) => new Set(site.run("tshark", `-n -r ${file} -T fields -e ip.src`).trim().split("\n"));
let id;

function apply() {
  site.floodwatch("init site --update");
  assert.match(floodwatch("apply site"), /changes the settings of profiles/);
}

test("an attack shows what it is made of, what its rules match, and what routers drop", limit, async () => {
  site.floods.add({ vector: "web", victim: flood.victim, routers: site.routers, samples: 25 });
  // The script also runs on the browser's own error page, which has no storage.
  await page.addInitScript((token) => location.protocol.startsWith("http") && sessionStorage.setItem("token", token), site.readToken);
  while (!(await page.goto(site.proxied).catch(() => undefined))?.ok()) await sleep(200);
  await reads(page, "ams", "clear");
  copyFileSync(new URL("../../../tests/fixtures/guards/table.mrt", import.meta.url), join(site.dir, "site/table.mrt"));
  appendFileSync(join(site.dir, "site/cluster.toml"), '\n[profiles]\nasn_file = "table.mrt"\n');
  apply();
  site.floods.add(flood);
  await page.locator("#attacks").getByRole("link", { name: flood.victim }).click();
  id = page.url().split("/").at(-1);
  await shows("Source networks", "198.51.100.0/24100%");
  await shows("Source ASNs", "AS64502100%");
  await shows("Source ports", "123100%");
  await shows("IP lengths", "256 to 511100%");
  await shows("Interfaces", /edge3\.ams xe-0\/0\/7[23]\d%/);
  await shows("Matched by rules", "100%");
  await shows("Discarded by routers", /s0%/);
  flood.isDiscarded = true;
  await shows("Discarded by routers", "100%");
  assert.match(floodwatch(`attacks ${id}`), /^Source ports +123 \(100%\)$/m);
  assert.deepEqual(JSON.parse(floodwatch(`attacks ${id} --profile --json`)).source_ports, [{ port: 123, share: 1 }]);
  await page.setViewportSize({ width: 360, height: 700 });
  await page.waitForFunction(() => [...document.querySelectorAll("#view figure svg")].every((chart) => chart.viewBox.baseVal.width < 360));
  await assertFitsAPhone(page);
  await page.setViewportSize({ width: 1280, height: 720 });
});

test("its chart shows what is offered and dropped, and the router that leaks is named", limit, async () => {
  const leak = { ...flood, routers: flood.routers.slice(2), isDiscarded: false };
  flood.routers = flood.routers.slice(0, 2);
  site.floods.add(leak);
  await page.locator("#effect tr", { hasText: /edge3\.ams[\d.]+ Gbit\/s$/ }).waitFor();
  await page.locator("#effect .advisory", { hasText: "1 router still delivers" }).waitFor();
  await shows("Dropped", /Gbit\/s \(6\d%\)/);
  await page.locator(".sizes rect title", { hasText: /: [45].* Gbit\/s, of which [23].* Gbit\/s dropped/ }).first().waitFor({ state: "attached" });
  assert.ok(await page.locator(".sizes path.dropped").first().evaluate((path) => path.getBBox().height > 50));
  await page.setViewportSize({ width: 360, height: 700 });
  await page.waitForFunction(() => [...document.querySelectorAll("#view figure svg")].every((chart) => chart.viewBox.baseVal.width < 360));
  await assertFitsAPhone(page);
  await page.setViewportSize({ width: 1280, height: 720 });
  assert.match(floodwatch(`attacks ${id}`), /^LEAKING .*\nedge3\.ams +3 +[\d.]+ Gbit\/s\n\n.*\n\S+ +announced +flowspec 10\.0\.0\.77\/32 \(discard udp/m);
  assert.equal(JSON.parse(floodwatch(`attacks ${id} --effect --json`)).leaking[0].vantage, 3);
  flood.routers = site.routers.slice(0, 3);
  site.floods.delete(leak);
  await page.locator("#effect .advisory").waitFor({ state: "detached" });
});

test("Wireshark reads its samples", limit, async () => {
  const [download] = await Promise.all([page.waitForEvent("download"), page.getByRole("button", { name: "Download the pcap" }).click()]);
  assert.equal(download.suggestedFilename(), `${id}.pcap`);
  floodwatch(`attacks ${id} --pcap flood.pcap`);
  for (const file of [await download.path(), "flood.pcap"]) {
    const rows = site.run("tshark", `-n -r ${file} -o ip.check_checksum:TRUE -T fields -e ip.dst -e udp.srcport -e ip.len -e ip.checksum.status -e _ws.malformed`);
    assert.deepEqual(new Set(rows.split("\n")), new Set(["10.0.0.77\t123\t468\t1\t", ""]));
    assert.ok(sourcesIn(file).size > 20);
  }
});

test("a download that fails says so", limit, async () => {
  await page.route("**/samples.pcap", (route) => route.abort());
  await page.getByRole("button", { name: "Download the pcap" }).click();
  await page.getByText("No server has sent it.").waitFor();
});

test("masking hides the hosts of an open attack", limit, async () => {
  const path = join(site.dir, "site/cluster.toml");
  writeFileSync(path, readFileSync(path, "utf8").replace("mask_addresses = false", "mask_addresses = true"));
  apply();
  do floodwatch(`attacks ${id} --pcap masked.pcap`);
  while (sourcesIn("masked.pcap").size > 1);
  assert.deepEqual(sourcesIn("masked.pcap"), new Set([flood.network]));
});

test("the profile outlasts the attack, its collector and a server's files, until none is to be kept", limit, async () => {
  site.floods.delete(flood);
  await shows("state", "ended");
  for (const k of [0, 1, 2]) while (!files(k).length) await sleep(200);
  site.collector.kill("SIGKILL");
  await site.restartServer(0, "profiles");
  while (!(await page.goto(`${site.direct}#/attack/${id}`).catch(() => undefined))?.ok()) await sleep(200);
  await shows("Source ASNs", "AS64502100%");
  await shows("Matched by rules", "100%");
  await shows("Offered", /on average[\d.]+ Gbit/);
  await page.locator(".sizes figcaption", { hasText: "dropped" }).waitFor();
  const path = join(site.dir, "site/cluster.toml");
  writeFileSync(path, readFileSync(path, "utf8").replace("days = 90", "days = 0"));
  apply();
  await page.getByText("No server holds a sample of this attack.").waitFor();
  for (const k of [0, 1, 2]) while (files(k).length) await sleep(200);
});
