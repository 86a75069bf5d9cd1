// Reports, traffic and explanations say what they lack, and count a flood once: against scripted servers.

import assert from "node:assert/strict";
import { test } from "node:test";
import { SERVER_TIME } from "./scripted.js";
import { ATTACK, limit, start } from "./stage.js";

const at = (seconds) => SERVER_TIME - 100_000 + 1000 * seconds;
const done = (action, from, until, more) => ({ action, prefix: ATTACK.victim, rule: null, since_ms: at(from), withdrawn_ms: until && at(until), by_operator: false, ...more });
const FLOOD = {
  ...{ ids: ["eu-1-1"], victim: ATTACK.victim, vectors: ["ntp"], began_ms: at(0), ended_ms: null, peak_reported_pps: 1e6, peak_reported_bps: 3e9 },
  ...{ mitigation: [], protection: "whole", offered_bytes: 1e9, discarded_bytes: 0 },
};
const SERIES = { customer: "acme", from_ms: at(0), step_ms: 10_000, pps: [1, 2], bps: [1000, 2000] };

function reportOf(attacks, more) {
  const counts = { attack_count: attacks.length, mitigated_count: 0, partly_mitigated_count: 0, measured_count: 0, dismissed_count: 0, other_mitigation_count: 0 };
  const sums = { under_attack_ms: 0, peak_reported_pps: 0, peak_reported_bps: 0, discarded_bytes: null };
  return { customer: "acme", since_ms: at(0), until_ms: at(100), attacks, other_mitigation: [], ...counts, ...sums, ...more };
}

/** Shows the same answers in Traffic, and then on the customer's own page. */
async function inBothViews(t, report, series, check) {
  const stage = await start(t);
  stage.world.answer = ({ pathname }) => ({ "/v1/report": report, "/v1/traffic": series })[pathname];
  await stage.go("#/traffic?customer=acme");
  await check(stage);
  await stage.page.goto(new URL("/report.html#customer=acme", stage.page.url()).href);
  await check(stage);
}

test("a blackhole is never left unsaid, a released diversion has its length, and scrubbing is not taken for no drops", limit, async (t) => {
  const rules = [1, 2, 3, 4].map((port) => done("flowspec", 1, null, { rule: `discard udp from port ${port}` }));
  const report = reportOf([{ ...FLOOD, mitigation: [...rules, done("divert", 2, 14), done("blackhole", 20, null)] }]);
  await inBothViews(t, report, SERIES, async ({ page, shows }) => {
    await shows("#report td", "0 B (0%), not counting scrubbing");
    const steps = await page.locator("#report li").allInnerTexts();
    assert.deepEqual([...steps.slice(0, 2), steps.at(-1)], ["blackhole 203.0.113.7/32 after 20.0 s (in force)", "divert 203.0.113.7/32 after 2.0 s (for 12 s)", "and 2 more"]);
  });
});

test("with no attack on record, a manual blackhole, a false alarm and a zone's lost traffic are still told", limit, async (t) => {
  const other_mitigation = [done("blackhole", 30, null, { by_operator: true }), done("divert", 2, 14)];
  const series = { ...SERIES, incomplete: true, complete_from_ms: at(10) };
  await inBothViews(t, reportOf([], { other_mitigation, other_mitigation_count: 2, dismissed_count: 1 }), series, async ({ shows }) => {
    await shows("#other-routes tr", /^blackhole 203\.0\.113\.7\/32.*in forceoperator$/);
    await shows("#other-routes tr", /^divert .*\dpolicy$/);
    await shows("#view", /leaves out 1 false alarm|False alarms left out1/);
    await shows("#view .advisory", "lacks the traffic of a part of the network before 2027-01-15 07:58:30 UTC");
  });
});

test("a customer's page shows a flood through two regions as one", limit, async (t) => {
  const { page, world, shows } = await start(t);
  const own = { ...ATTACK, vectors: ["ntp"], began_ms: at(8), mitigation: [] };
  const report = reportOf([{ ...FLOOD, ids: ["us-1-1", "eu-1-1"], vectors: ["dns", "ntp"] }]);
  world.answer = ({ pathname }) => ({ "/v1/report": report, "/v1/attacks/eu-1-1": own, "/v1/attacks/eu-1-1/profile": 404 })[pathname];
  await page.goto(new URL("/report.html#attack=eu-1-1", page.url()).href);
  await shows("#view-title", "DNS + NTP on 203.0.113.7");
  await shows('[data-key="Began"]', "07:58:20");
  await shows('[data-key="Peak in all regions"]', "3 Gbit/s");
  await shows('[data-key="Same flood as"] a', "us-1-1");
});

test("pulses through a second region are one flood in a search, and a guard's sight of it is not added", limit, async (t) => {
  const part = (id, from, until, gbps, basis) => ({ ...ATTACK, id, region: id.slice(0, 2), began_ms: at(from), ended_ms: at(until), peak_bps: gbps * 1e9, basis });
  const attacks = [part("us-3-1", 60, 70, 1), part("us-2-1", 40, 50, 2), part("ap-1-1", 30, 55, 5, "guard"), part("us-1-1", 20, 30, 1), part("eu-1-1", 0, 65, 4)];
  const { page, go, shows } = await start(t, { attacks });
  await go("#/search?prefix=203.0.113.7");
  await shows("#view td", "up to 6 Gbit/s");
  assert.equal(await page.locator("#view tr:has(td)").count(), 1);
});

test("an explanation names silent routers, and gives an exempt address no limits", limit, async (t) => {
  const { page, world, go, shows } = await start(t);
  const rate = { pps: 1e4, bps: 1e8 };
  const plain = { address: "203.0.113.7", prefix: "203.0.113.0/24", floor: rate, ceiling: rate, expected: [], groups: [], unanswered: [], attacks: [] };
  const groups = [{ region: "eu", name: "cell eu", routers: 8, silent: 3, liars: 2, has_baselines: true, traffic: [] }];
  let answer = { ...plain, finding: "unknown", reason: "Not known.", groups, unanswered: ["3 of the 8 routers of cell eu"] };
  world.answer = ({ pathname }) => (pathname === "/v1/explain" ? answer : undefined);
  await go("#/explain?address=203.0.113.7");
  await shows("#explanation", /an attack from 10 kpps.*No answer from 3 of the 8 routers.*its 8 routers \(3 silent\)/);
  answer = { ...plain, finding: "exempt", reason: "It is exempt." };
  await shows("#explanation", "It is exempt.");
  assert.doesNotMatch(await page.innerText("#explanation"), /kpps/);
});

test("a diverted attack's drops come with a word on scrubbing", limit, async (t) => {
  const { world, go, shows } = await start(t);
  const effect = { from_ms: at(0), step_ms: 1000, offered_bps: [1e9], discarded_bps: [0], actions: [{ action: "divert", state: "announced" }] };
  world.answer = ({ pathname }) => ({ "/v1/attacks/eu-1-1": ATTACK, "/v1/attacks/eu-1-1/effect": effect })[pathname];
  await go("#/attack/eu-1-1");
  await shows("#effect", "what a scrubbing centre drops is not counted");
});
