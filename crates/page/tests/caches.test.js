// A trial whose router exports cached flows: its region stays unknown, but says until when it was calm.

import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { randomInt } from "node:crypto";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { BINARY, launch, reads } from "./browser.js";
import { playCache } from "./ipfix.js";

const limit = { timeout: 180_000 };
const TIMEOUT_MS = 5000;
const dir = mkdtempSync(join(tmpdir(), "floodwatch-caches-"));
const net = `127.${randomInt(128, 255)}.${randomInt(256)}`;
const api = `http://${net}.9:7401`;
const trial = spawn(BINARY, `trial --listen ${net}.9:6343 --api ${net}.9:7401 --data-dir data`.split(" "), { cwd: dir, stdio: "ignore" });
const router = playCache(`${net}.1`, [`${net}.9`, 6343], TIMEOUT_MS);
const browser = await launch();
const page = await browser.newPage();
page.setDefaultTimeout(120_000);
after(async () => {
  router.stop();
  trial.kill("SIGKILL");
  await Promise.all([once(trial, "exit"), browser.close()]);
  rmSync(dir, { recursive: true, maxRetries: 5 });
});

const get = (path) => fetch(`${api}/v1/${path}`).then((answer) => answer.json()).catch(() => undefined);
const status = async () => (await get("regions"))?.regions?.[0];

test("the page and the command say until when it was calm, and its traffic has no dip at the end", limit, async () => {
  while (!(await status())?.calm_as_of_ms) await sleep(200);
  await page.goto(api);
  await reads(page, "trial", "unknown");
  await page.locator(".tile", { hasText: /calm as of \d\d:\d\d:\d\d UTC/ }).waitFor();
  const printed = () => new Promise((done) => execFile(BINARY, ["status", "--server", api], (_, text) => done(text)));
  while (!/UNKNOWN .* calm as of 20/.test(await printed())) await sleep(200);
  while (!((await get("traffic"))?.pps.length >= 2)) await sleep(500);
  const { pps } = await get("traffic");
  assert.ok(Math.abs(pps.at(-1) / router.pps - 1) < 0.05, JSON.stringify(pps));
});

test("no time in a flood is ever called calm", limit, async () => {
  const began = Date.now();
  router.floodSince = began;
  for (let own; !(own = await status())?.alarm_open; await sleep(20)) assert.ok((own?.calm_as_of_ms ?? 0) < began + 1000, JSON.stringify([began, own]));
  const ended = Date.now();
  router.floodSince = Infinity;
  let own;
  while (!(own = await status())?.calm_as_of_ms) await sleep(100);
  assert.ok(own.calm_as_of_ms >= ended && !own.alarm_open, JSON.stringify([ended, own]));
});
