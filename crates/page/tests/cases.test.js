// The cases that the client's board passes too. Its `tests/cases.rs` explains their notation.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { Board, isDisproved } from "../assets/board.js";

const T0 = 1_800_000_000_000;

function status([region, text]) {
  const [word, seq, until, ...floods] = text.split(" ");
  const unconfirmed = floods.map((flood) => flood.split("*")).map(([victim, vantages]) => ({ victim, vantages: Number(vantages), bps: 1 }));
  if (word === "cut-off") return { region, status: "unknown", reason: "no quorum", seq: null, epoch: null, alarm_open: null, valid_until_ms: null };
  const lease = { valid_until_ms: until ? T0 + Number(until) : null, reason: until ? null : "too few heard" };
  return { region, status: word, seq: Number(seq), epoch: Number(seq), alarm_open: word === "attack", unconfirmed, ...lease };
}

for (const { name, clock_error, steps } of JSON.parse(readFileSync(new URL("../../client/tests/cases.json", import.meta.url)))) {
  test(name, () => {
    const board = new Board();
    for (const step of steps) {
      const [now, server] = [{ mono: step.at, wall: T0 + step.at + clock_error }, String(step.server)];
      const now_ms = T0 + (step.written ?? step.at) + (step.clock_error ?? 0);
      const statuses = (said) => ({ regions: Object.entries(said).map(status), now_ms, ledger: step.ledger ?? "a", zone_ledgers: step.zones });
      if ("connects" in step) board.onConnected(String(step.connects), step.at);
      else if (step.says) board.onStatuses(now, server, statuses(step.says));
      else if (step.answer) board.seen().forEach((seen) => isDisproved(seen, statuses(step.answer)) && board.forget(seen.region));
      else if ("trade" in step) assert.equal(board.dispensable(now, ["0", "1"]), step.trade?.toString(), `at ${step.at}`);
      else if (step.verdict) {
        const [region, status, seq] = step.verdict.split(" ");
        if (board.follows(server)) board.onVerdict({ region, status, seq: Number(seq), epoch: Number(seq) });
      } else {
        const readings = board.read(now);
        assert.deepEqual(readings.map(({ region }) => region).sort(), Object.keys(step.reads));
        for (const { region, status, seq, alarmOpen, unconfirmed, reason } of readings) {
          const [gist, why = ""] = step.reads[region].split(": ");
          const floods = unconfirmed.map(({ victim, vantages }) => `${victim}*${vantages}`);
          assert.equal([status, seq, ...(alarmOpen ? ["open"] : []), ...floods].join(" "), gist, `${region} at ${step.at}`);
          assert.ok(reason.startsWith(why), reason);
        }
      }
    }
  });
}
