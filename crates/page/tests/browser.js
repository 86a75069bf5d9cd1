// What both test files need: a browser, and a way to read the wall.

import { execFileSync } from "node:child_process";
import { chromium } from "playwright-core";

export function launch() {
  const executablePath = process.env.CHROMIUM ?? execFileSync("sh", ["-c", "command -v chromium"]).toString().trim();
  return chromium.launch({ executablePath, args: ["--disable-quic", "--no-proxy-server", "--host-resolver-rules=MAP proxy.test 127.0.0.1"] });
}

export const tile = (page, region) => page.locator(`.tile[data-region="${region}"]`);

export const reads = (page, region, status) =>
  page.locator(`.tile.${status}[data-region="${region}"]`).waitFor({ timeout: 60_000 });

export const draw = (page) => page.evaluate(() => document.dispatchEvent(new Event("visibilitychange")));

/** What the region reads after the page's next draw. */
export async function readsNow(page, region) {
  await draw(page);
  return (await tile(page, region).getAttribute("class")).replace("tile ", "");
}
