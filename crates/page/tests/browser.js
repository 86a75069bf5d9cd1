// What the test files share: a browser, and a way to read the wall.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { join } from "node:path";
import { chromium } from "playwright-core";

export const BINARY = process.env.FLOODWATCH ?? join(import.meta.dirname, "../../../target/debug/floodwatch");
const QUIET = ["--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking", "--disable-component-update", "--disable-sync"];

export function launch(env = process.env) {
  const executablePath = process.env.CHROMIUM ?? execFileSync("sh", ["-c", "command -v chromium"]).toString().trim();
  return chromium.launch({ executablePath, env, args: [...QUIET, "--no-proxy-server", "--host-resolver-rules=MAP proxy.test 127.0.0.1"] });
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

/** Nothing sticks out sideways, and no text is under 12 px as it is drawn. */
export async function assertFitsAPhone(page) {
  const faults = await page.evaluate(() =>
    [...document.body.querySelectorAll("*")].flatMap((element) => {
      if (!element.checkVisibility() || ![...element.childNodes].some((node) => node instanceof Text && node.data.trim())) return [];
      const size = parseFloat(getComputedStyle(element).fontSize) * (element.getScreenCTM?.().a ?? 1);
      return size < 11.9 || element.getBoundingClientRect().right > innerWidth ? element.outerHTML : [];
    }),
  );
  assert.deepEqual(faults, []);
}

/** Gives a function that lists each text which the element has had since, however briefly. */
export async function record(page, selector) {
  const texts = await page.evaluateHandle((selector) => {
    const texts = [];
    new MutationObserver(() => {
      const text = document.querySelector(selector)?.textContent;
      if (text && text !== texts.at(-1)) texts.push(text);
    }).observe(document.body, { subtree: true, childList: true, characterData: true });
    return texts;
  }, selector);
  return () => texts.jsonValue();
}
