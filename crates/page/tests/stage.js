// Scripted servers with an attack under way.

import { SERVER_TIME, open } from "./scripted.js";

export const limit = { timeout: Number(process.env.PATIENCE_MS ?? 120_000) };
export const CONTROLLER = { name: "ams", up: true, heard_ms: SERVER_TIME, outputs: [] };
export const ROUTE = { prefix: "203.0.113.0/24", action: "divert", state: "announced", controller: "ams", attacks: [], by: null, since_ms: null, withdrawn_ms: null };
export const ATTACK = {
  ...{ id: "eu-1-1", region: "eu", victim: "203.0.113.7/32", vectors: ["syn"], source_ports: [], began_ms: SERVER_TIME, ended_ms: null },
  ...{ pps: 1e6, bps: 1e9, peak_pps: 1e6, peak_bps: 1e9, routers: 1, entrances: [1], entrance_rates: [{ vantage: 1, pps: 1e6, bps: 1e9 }] },
};

/** With one controller, and one attack in `eu`. */
export async function start(t, more = {}) {
  const stage = await open(t);
  const { page, world, until } = stage;
  Object.assign(world, { controllers: [CONTROLLER], attacks: [ATTACK], past: [], next: null, pps: [], bps: [], reported_pps: [], reported_bps: [], entrances: [], ...more });
  await stage.connected();
  await stage.say(0, "attack", 1);
  const shows = (selector, text) => until(() => page.locator(selector, { hasText: text }).count());
  return { ...stage, shows, go: (hash) => page.evaluate((hash) => (location.hash = hash), hash) };
}
