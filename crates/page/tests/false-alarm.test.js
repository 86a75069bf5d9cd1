// A false alarm and its cure, on the page and in the commands, at a real deployment. The tests follow each other.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { assertFitsAPhone, reads } from "./browser.js";
import { startSite } from "./site.js";

const limit = { timeout: 180_000 };
const rules = `allow = ["10.0.0.0/16"]\nhold_s = 3600\n[[policy]]\n[output.edge]\nkind = "command"\nprogram = "/bin/true"\n`;
const site = await startSite(after, { regions: ["ams"], size: 4, customers: ["acme"], rules });
const page = await site.browser.newPage();
page.setDefaultTimeout(90_000);
const errors = [];
page.on("pageerror", (error) => errors.push(error));
after(() => assert.deepEqual(errors, []));

const floodwatch = (line) => site.floodwatch(`${line} --config site/tokens/noor.toml`);
const read = (line) => JSON.parse(floodwatch(`${line} --json`));
const shows = (selector, text) => page.locator(selector, { hasText: text }).first().waitFor();
const go = (hash) => page.evaluate((hash) => (location.hash = hash), hash);
const field = (name) => page.locator(`dialog.form [name="${name}"]`);
// A new collector names such traffic only above the ceiling.
const video = { vector: "video", victim: "10.0.0.77", routers: site.routers, samples: 80 };
const ntp = { ...video, vector: "ntp", samples: 15 };
let id;
const isDiverted = (id) => read(`diversions --attack ${id}`).diversions.some(({ state }) => state === "announced");

async function until(isSo) {
  while (!isSo()) await sleep(100);
}

async function submit(token = site.noorsToken) {
  await field("token").fill(token);
  await page.keyboard.press("Enter");
}

async function nextAttack(flood) {
  site.floods.add(flood);
  const find = () => read("attacks").attacks.find(({ victim }) => victim === `${flood.victim}/32`);
  await until(() => find() && isDiverted(find().id));
  return find();
}

test("one step marks a false alarm, withdraws its route and expects its traffic", limit, async () => {
  await page.addInitScript((token) => location.protocol.startsWith("http") && sessionStorage.setItem("token", token), site.readToken);
  while (!(await page.goto(site.proxied).catch(() => undefined))?.ok()) await sleep(200);
  await reads(page, "ams", "clear");
  ({ id } = await nextAttack(video));
  await go(`#/attack/${id}`);
  await shows('[data-key="Destination ports"]', "5004");
  await page.getByRole("button", { name: "Not an attack" }).click();
  assert.equal(await field("traffic").inputValue(), "udp to port 5004");
  await page.setViewportSize({ width: 360, height: 700 });
  await page.waitForFunction(() => [...document.querySelectorAll("#view figure svg")].every((chart) => chart.viewBox.baseVal.width < 360));
  await assertFitsAPhone(page);
  await page.setViewportSize({ width: 1280, height: 720 });
  await submit(site.readToken);
  await shows("dialog.form [role=alert]", "That needs an operator's token.");
  await field("note").fill("<b>a launch");
  await submit();
  await shows('[data-key="dismissed"]', "A false alarm, said noor at");
  await shows('[data-key="state"]', "ended");
  await shows("#timeline", "Dismissed as a false alarm (“<b>a launch”)");
  await until(() => read("diversions").diversions.length === 0);
  await go("#/search?customer=acme");
  await shows("#view tr", "10.0.0.77, dismissed");
});

test("a smaller flood on that host is named alone, and mitigated", limit, async () => {
  const attack = await nextAttack(ntp);
  assert.deepEqual([attack.vectors, attack.dismissed], [["ntp"], undefined]);
  site.floods.delete(ntp);
  await until(() => !read("attacks").attacks.length);
  assert.match(floodwatch(`dismiss ${attack.id}`), /floodwatch expect 10\.0\.0\.77\/32 --protocol udp --source-port 123 --for 7d/);
  await until(() => read("diversions").diversions.length === 0);
});

test("notes are text, and outlast the servers with the mark", limit, async () => {
  await go(`#/attack/${id}`);
  await page.getByRole("button", { name: "Add a note" }).click();
  await field("note").fill("<img src=x> called acme");
  await submit();
  await shows("#notes tr", "noor<img src=x> called acme");
  floodwatch(`note ${id} second`);
  for (const k of [0, 1, 2]) await site.restartServer(k);
  while (!(await page.goto(`${site.direct}#/attack/${id}`).catch(() => undefined))?.ok()) await sleep(200);
  await shows("#notes", /called acme.*second/);
  assert.match(floodwatch(`attacks ${id}`), /Dismissed as a false alarm by noor.*NOTED.*called acme.*second/s);
});

test("rows are listed, added and removed, and a removed one's traffic is an attack again", limit, async () => {
  await page.getByRole("link", { name: "Expected" }).click();
  await shows("#view tr", /10\.0\.0\.77\/32udp to port 5004.*noor<b>a launch/);
  await page.getByRole("button", { name: "Expect traffic" }).click();
  await field("prefix").fill("10.0.0.78");
  await field("traffic").fill("all");
  await submit();
  await shows("dialog.form [role=alert]", "name the protocol");
  await field("traffic").fill("gre");
  await submit();
  await shows("#view tr", "10.0.0.78/32gre4 Gbit/s, 400 kpps");
  await page.getByRole("button", { name: "Remove udp to port 5004" }).click();
  await submit();
  ({ id } = await nextAttack(video));
});

test("a dismissal is taken back on the page", limit, async () => {
  assert.match(floodwatch(`dismiss ${id}`), /It stays open/);
  await until(() => !isDiverted(id));
  await go(`#/attack/${id}`);
  await page.getByRole("button", { name: "Take that back" }).first().click();
  await page.locator("#order-token").fill(site.noorsToken);
  await page.keyboard.press("Enter");
  await until(() => isDiverted(id));
  assert.equal(read(`attacks ${id}`).dismissed, undefined);
});

test("a flood that joins a dismissed attack is mitigated, and a dialog that was opened before it is refused", limit, async () => {
  floodwatch(`dismiss ${id}`);
  assert.equal(read(`attacks ${id}`).dismissed.by, "noor");
  await until(() => !isDiverted(id));
  await page.getByRole("button", { name: "Not an attack" }).click();
  await shows("#dismissed-attacks", `${id}: `);
  site.floods.add(ntp);
  await until(() => !read(`attacks ${id}`).dismissed && isDiverted(id));
  const rows = read("expectations").expectations;
  await submit();
  await shows("dialog.form [role=alert]", "is not dismissed, since another vector has joined it");
  assert.deepEqual([read(`attacks ${id}`).dismissed, isDiverted(id), read("expectations").expectations], [undefined, true, rows]);
});

test("the command can expect too", limit, async () => {
  const other = await nextAttack({ ...video, victim: "10.0.9.9" });
  await until(() => read(`attacks ${other.id} --profile`).samples > 20);
  assert.match(floodwatch(`dismiss ${other.id} --expect 1h`), /udp to port 5004 on 10\.0\.9\.9\/32 is expected until/);
  await until(() => read(`attacks ${other.id}`).ended_ms);
});
