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
import { launch, reads, readsNow, tile } from "./browser.js";

const BINARY = process.env.FLOODWATCH ?? join(import.meta.dirname, "../../../target/debug/floodwatch");

test("shows a flood, outlives its own server, and goes unknown without the rest", { timeout: 300_000 }, async (t) => {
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
  const page = await browser.newPage();
  const errors = [];
  page.on("pageerror", (error) => errors.push(error));
  await page.goto(servers[0].api);

  await reads(page, "r0", "clear");
  await reads(page, "r1", "attack");
  await tile(page, "r1").click();
  await page.locator("#region-facts", { hasText: /SYN.*203\.0\.113\.0\/24/ }).waitFor();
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
