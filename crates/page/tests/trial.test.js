// `floodwatch trial`, as docs/trial.md has a newcomer use it. The tests follow each other on one data folder.

import assert from "node:assert/strict";
import { execFileSync, spawn, spawnSync } from "node:child_process";
import { randomInt } from "node:crypto";
import { createSocket } from "node:dgram";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { BINARY, assertFitsAPhone, launch, reads } from "./browser.js";
import { playIpfix } from "./ipfix.js";
import { play } from "./sflow.js";

const limit = { timeout: 180_000 };
const dir = mkdtempSync(join(tmpdir(), "floodwatch-trial-"));
const net = `127.${randomInt(128, 255)}.${randomInt(256)}`;
const [listen, api] = [[`${net}.9`, 6343], `${net}.9:7401`];
const browser = await launch();
const page = await (await browser.newContext({ ignoreHTTPSErrors: true })).newPage();
page.setDefaultTimeout(60_000);
const [errors, stops] = [[], []];
page.on("pageerror", (error) => errors.push(error));
let trial;

/** Gives what it prints. */
async function start(options = `--api ${api}`, signal = "SIGTERM") {
  if (trial?.kill(signal)) assert.equal((await once(trial, "exit"))[0], signal === "SIGTERM" ? 0 : null);
  trial = spawn(BINARY, `trial --listen ${listen.join(":")} --data-dir data ${options}`.split(" "), { cwd: dir, stdio: ["ignore", "pipe", "pipe"] });
  let said = "";
  for (const output of [trial.stdout, trial.stderr]) output.on("data", (text) => (said += text));
  while (!said.includes("real deployment")) {
    assert.equal(trial.exitCode, null, said);
    await sleep(50);
  }
  return said;
}

after(async () => {
  stops.forEach((stop) => stop());
  trial.kill("SIGKILL");
  await browser.close();
  rmSync(dir, { recursive: true, maxRetries: 5 });
  assert.deepEqual(errors, []);
});

const run = (line) => execFileSync(BINARY, line.split(" "), { cwd: dir, encoding: "utf8" });
const shows = (exporter, text) => page.locator("#trial tr", { hasText: exporter }).filter({ hasText: text }).waitFor();
const isAttacked = (victim) => page.locator("#attacks tr", { hasText: victim }).waitFor();
const routers = [1, 2].map((n) => ({ agent: `172.16.0.${n}`, hosts: "10.0" }));
let floods, ipfix;

test("shows the traffic of each router that it hears", limit, async () => {
  assert.match(await start(), new RegExp(`page is at http://${api}/`));
  await page.goto(`http://${api}/`);
  await page.getByText("No router yet").waitFor();
  const sflow = play(routers, `${net}.1`, listen);
  [floods, ipfix] = [sflow.floods, playIpfix(`${net}.2`, listen, 1000)];
  stops.push(sflow.stop, ipfix.stop);
  await shows("172.16.0.2", /sFlow1 in 4,096.*[56]\d\d kpps.*good/);
  await shows(`${net}.2`, /IPFIX1 in 1,000.*(1[5-9]|20)\d kpps.*good/);
  await page.locator("#trial-title", { hasText: /3 routers: .* Gbit\/s/ }).waitFor();
  await reads(page, "trial", "clear");
  assert.equal(await page.locator("#trial figure").count(), 2);
});

test("names a flood that one router alone shows, also one whose template came before it was on the roster", limit, async () => {
  floods.add({ vector: "syn", victim: "10.0.1.1", routers: [routers[0]], samples: 300 });
  ipfix.flood = 7;
  await Promise.all([isAttacked("10.0.1.1"), isAttacked("10.9.0.7")]);
  floods.clear();
  ipfix.flood = undefined;
  await reads(page, "trial", "clear");
});

test("says what is wrong with an export", limit, async () => {
  const unrated = playIpfix(`${net}.3`, listen);
  const socket = createSocket("udp4").bind(0, `${net}.4`);
  const timer = setInterval(() => socket.send("<13>this is syslog", listen[1], listen[0]), 100);
  stops.push(unrated.stop, () => (clearInterval(timer), socket.close()));
  await shows(`${net}.4`, /not taken.*not sFlow 5, IPFIX/);
  await shows(`${net}.3`, /#4.*does not state its sampling rate/);
  await page.setViewportSize({ width: 360, height: 700 });
  await sleep(2500);
  await assertFitsAPhone(page);
  await page.setViewportSize({ width: 1280, height: 720 });

  const advice = await page.locator("#trial li", { hasText: "sampling_rate=N" }).innerText();
  run(advice.split("floodwatch ")[1].replace("=N", "=500"));
  await shows(`${net}.3`, /1 in 500.*good/);
});

test("writes a roster that init takes", limit, async () => {
  const [download] = await Promise.all([page.waitForEvent("download"), page.getByRole("button", { name: "Download the roster" }).click()]);
  const roster = readFileSync(await download.path(), "utf8");
  while (roster !== readFileSync(join(dir, "data/roster.csv"), "utf8")) await sleep(100);
  assert.match(roster, new RegExp(`^4,trial,trial,${net}.3,${net}.3,,${net}.9:6343,500,,,,$`, "m"));
  assert.match(run("init prod --roster data/roster.csv --max-liars 1"), new RegExp(`new: ${net}.9:6343`));
});

test("leaves alone a folder that is in use, or is a deployment's", () => {
  for (const [folder, why] of [["data", /another trial/], ["prod", /holds the files of a deployment/]]) {
    const { status, stderr } = spawnSync(BINARY, ["trial", "--data-dir", folder, "--listen", `${net}.9:6344`, "--api", `${net}.9:7402`], { cwd: dir, encoding: "utf8" });
    assert.equal(status, 2);
    assert.match(stderr, why);
  }
});

test("keeps its routers, their templates and its attacks through a restart, and takes a prefix list", limit, async () => {
  writeFileSync(join(dir, "prefixes.csv"), "prefix,customer\n10.9.0.0/16,acme\n");
  await start(`--api ${api} --prefixes prefixes.csv`);
  await page.reload();
  await shows(`${net}.2`, /IPFIX.*good/);
  await reads(page, "trial", "clear");
  assert.match(run("attacks --all --config data/reader.toml"), /10\.0\.1\.1/);
  ipfix.flood = 8;
  await page.locator("#attacks tr", { hasText: /10\.9\.0\.8.*acme/ }).waitFor();
  ipfix.flood = undefined;
});

test("needs TLS and a token once its page is open to the network, and from then on", limit, async () => {
  for (const address of [`0.0.0.0:${randomInt(20_000, 30_000)}`, api]) {
    assert.match(await start(`--api ${address}`, "SIGKILL"), /asks for the token in data\/reader.toml/);
    const url = `https://${address.replace("0.0.0.0", `${net}.9`)}/`;
    for (const path of ["trial", "trial/roster.csv", "attacks"]) assert.equal((await page.request.get(`${url}v1/${path}`)).status(), 401);
    await page.goto(url);
    await page.locator("#token").fill(/^token = "(.*)"/m.exec(readFileSync(join(dir, "data/reader.toml"), "utf8"))[1]);
    await page.getByRole("button", { name: "Connect" }).click();
    await page.locator("#trial-title", { hasText: "4 routers" }).waitFor();
    await reads(page, "trial", "clear");
  }
});
