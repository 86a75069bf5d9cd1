// The page against a real cluster, played by `floodwatch drill`.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync } from "node:fs";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { BINARY, launch, reads, readsNow, tile } from "./browser.js";

const limit = { timeout: 300_000 };

/** A browser profile, and the servers of a cluster whose r1 is flooded. */
async function start(t) {
  const dir = await mkdtemp(join(tmpdir(), "floodwatch-page-"));
  const drill = spawn(BINARY, ["drill", join(import.meta.dirname, "flood.toml"), "--run-dir", dir], { stdio: "ignore" });
  const ended = once(drill, "exit");
  const browser = await launch();
  t.after(async () => {
    drill.kill();
    await Promise.all([ended, browser.close()]);
    await rm(dir, { recursive: true, maxRetries: 5 });
  });
  while (!existsSync(join(dir, "run.json"))) {
    assert.equal(drill.exitCode, null);
    await sleep(100);
  }
  const { servers } = JSON.parse(await readFile(join(dir, "run.json"), "utf8"));
  return { servers, profile: await browser.newContext() };
}

test("shows a flood, outlives its own server, and goes unknown without the rest", limit, async (t) => {
  const { servers, profile } = await start(t);
  const page = await profile.newPage();
  const errors = [];
  page.on("pageerror", (error) => errors.push(error));
  await page.goto(servers[0].api);

  await reads(page, "r0", "clear");
  await reads(page, "r1", "attack");
  await tile(page, "r1").click();
  await page.locator("#attacks", { hasText: /203\.0\.113\..*SYN/ }).waitFor();
  await page.locator("#history .attack").first().waitFor();
  await page.locator("#charts", { hasText: /Witnesses in.*alarms at/ }).waitFor();

  process.kill(servers[0].pid, "SIGSTOP");
  await page.locator("#servers", { hasText: "s0 unreachable" }).waitFor();
  await reads(page, "r1", "attack");

  for (const { pid } of servers) process.kill(pid, "SIGSTOP");
  await sleep(1000);
  assert.deepEqual([await readsNow(page, "r0"), await readsNow(page, "r1")], ["unknown", "unknown"]);
  assert.match(await tile(page, "r1").innerText(), /alarm open/);

  for (const { pid } of servers) process.kill(pid, "SIGCONT");
  await reads(page, "r0", "clear");
  await reads(page, "r1", "attack");
  assert.deepEqual(errors, []);
});

test("nine tabs share their streams, whichever of them closes or hangs", limit, async (t) => {
  const { servers, profile } = await start(t);
  const tabs = [];
  const allRead = (region, status) => Promise.all(tabs.map((tab) => reads(tab, region, status)));
  while (tabs.length < 9) {
    tabs.push(await profile.newPage());
    await tabs.at(-1).goto(servers[0].api);
    await allRead("r1", "attack");
  }
  const subscribers = async ({ api }) => Number(/subscribers (\d+)/.exec(await (await fetch(`${api}/metrics`)).text())[1]);
  // The drill's own reader has a stream too.
  for (const server of servers) while ((await subscribers(server)) > 2) await sleep(100);

  // Each of these holds the streams: the newest tab, and after it the one that has queued longest.
  await tabs.pop().close();
  const hung = await profile.newCDPSession(tabs.shift());
  await hung.send("Debugger.enable");
  await hung.send("Debugger.pause");
  await sleep(1000);
  await allRead("r1", "attack");
  for (const tab of tabs) await tab.locator("#servers", { hasText: "live stream" }).waitFor({ state: "detached" });

  for (const { pid } of servers) process.kill(pid, "SIGSTOP");
  await sleep(1000);
  for (const tab of tabs) assert.equal(await readsNow(tab, "r0"), "unknown");
  for (const { pid } of servers) process.kill(pid, "SIGCONT");
  await allRead("r0", "clear");
});
