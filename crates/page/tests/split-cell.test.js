// A cell that no collector hears whole, among five servers of which only three judge it.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { startSite } from "./site.js";

const rules = 'allow = ["10.0.0.0/16"]\n[output.edge]\nkind = "command"\nprogram = "/bin/true"\n';

test("every server lists its unconfirmed flood, and explains it", { timeout: 180_000 }, async (t) => {
  const site = await startSite((stop) => t.after(stop), { regions: ["ams"], size: 6, customers: ["acme"], rules, split: true, hosts: 5 });
  async function untilEach(line, holds) {
    const ask = async (address) => JSON.parse(site.floodwatch(`${line} --json --config site/admin.toml --server https://${address}:7401`));
    for (const address of site.addresses) while (!(await ask(address).then(holds, () => false))) await sleep(200, null, { signal: t.signal });
  }
  await untilEach("explain 10.0.0.77", ({ finding }) => finding === "no-attack");
  const began = performance.now();
  site.floods.add({ vector: "ntp", victim: "10.0.0.77", routers: [site.routers[2]], samples: 200 });
  await untilEach("unconfirmed --open", ({ unconfirmed }) => unconfirmed[0]?.shown_by[0].name === "edge3.ams");
  t.diagnostic(`listed at all five after ${Math.round(performance.now() - began)} ms`);
  await untilEach("explain 10.0.0.77", ({ groups }) => groups[0]?.traffic[0].outcome === "unconfirmed");
  assert.match(site.floodwatch("explain 10.0.0.77 --config site/admin.toml"), /In cell ams of ams, without the loudest 1 of its 6 routers/);
});
