// Scripted servers with an attack under way.

import { SERVER_TIME, open } from "./scripted.js";

export const limit = { timeout: Number(process.env.PATIENCE_MS ?? 120_000) };
export const CONTROLLER = { name: "ams", up: true, has_order: true, heard_ms: SERVER_TIME, outputs: [] };
export const ROUTE = { prefix: "203.0.113.0/24", action: "divert", state: "announced", controller: "ams", attacks: [], by: null, since_ms: null, withdrawn_ms: null };
export const ATTACK = {
  ...{ id: "eu-1-1", region: "eu", victim: "203.0.113.7/32", vectors: ["syn"], source_ports: [], began_ms: SERVER_TIME, ended_ms: null },
  ...{ pps: 1e6, bps: 1e9, peak_pps: 1e6, peak_bps: 1e9, routers: 1, entrances: [1], entrance_rates: [{ vantage: 1, pps: 1e6, bps: 1e9 }] },
};

/** With one controller, and one attack in `eu`. */
export async function start(t, more = {}) {
  // The page asks as it loads, and not again while its clock stands still.
  const atLoad = { controllers: [CONTROLLER], attacks: [ATTACK], past: [], next: null, pps: [], bps: [], reported_pps: [], reported_bps: [], entrances: [], ...more };
  const stage = await open(t, { atLoad });
  const { page, world, until } = stage;
  await stage.connected();
  await stage.say(0, "attack", 1);
  const shows = (selector, text) => until(() => page.locator(selector, { hasText: text }).count());
  const go = (hash) => page.evaluate((hash) => (location.hash = hash), hash);
  /** Presses an order's button, and sends it past any warning. The servers answer that they have recorded `order`. */
  async function order(button, order) {
    const { answer } = world;
    world.answer = (url, ...rest) => (url.pathname === "/v1/admin/orders" ? { id: 1, by: "noc", ...order } : answer?.(url, ...rest));
    await shows(button, "");
    await page.locator(button).first().click();
    if (await page.isVisible("#order-prefix")) await page.fill("#order-prefix", order.prefix);
    await page.click("#order-give");
    await until(async () => (await page.isVisible("#order-anyway")) || (await page.isHidden("#order")));
    if (await page.isVisible("#order-anyway")) await page.check("#order-anyway").then(() => page.click("#order-give"));
  }
  return { ...stage, shows, go, order };
}
