// What the dialog for a false alarm offers, and the words of the list of routes.

import assert from "node:assert/strict";
import { test } from "node:test";
import { SERVER_TIME } from "./scripted.js";
import { ATTACK, ROUTE, limit, start } from "./stage.js";

const OFFER = { prefix: ATTACK.victim, traffic: "udp to port 5004", ceiling_pps: 1, ceiling_bps: 1 };

async function openDialog(t, ended_ms, more) {
  const attack = { ...ATTACK, began_ms: SERVER_TIME - 60_000, ended_ms };
  const path = `/v1/attacks/${attack.id}`;
  const answers = { [path]: attack, [`${path}/flood`]: { attacks: [attack] }, [`${path}/expectation`]: { expectation: OFFER } };
  const stage = await start(t, { attacks: [attack], answer: ({ pathname }) => answers[pathname], ...more });
  await stage.go(`#/attack/${attack.id}`);
  await stage.shows("button", "Not an attack");
  await stage.page.getByRole("button", { name: "Not an attack" }).click();
  await stage.shows("dialog.form", "is not an attack");
  return { ...stage, field: (name) => stage.page.locator(`dialog.form [name="${name}"]`) };
}

test("the traffic of an attack that has ended is not expected unless a person ticks that", limit, async (t) => {
  const { field, shows } = await openDialog(t, SERVER_TIME - 1000);
  assert.equal(await field("expects").isChecked(), false);
  await shows("dialog.form", "do not return");
});

test("a dismissal names the other floods under its route, and neither shortens nor lowers a standing row", limit, async (t) => {
  const standing = { ...OFFER, ceiling_pps: 9e9, expires_ms: SERVER_TIME + 300 * 86_400_000 };
  const { field, shows } = await openDialog(t, null, { expectations: [standing], losses: [{ text: "the protection of eu-2-1" }] });
  await shows("dialog.form li", "the protection of eu-2-1");
  assert.ok((await field("expects").isChecked()) && Number(await field("for").inputValue()) > 299 * 86_400);
  assert.equal(Number(await field("pps").inputValue()), 9e9);
});

test("a row with a full list of attacks may have more, and an order with no end stands until it is released", limit, async (t) => {
  const attacks = Array.from({ length: 32 }, (_, k) => `eu-${k + 1}-1`);
  const orders = [{ id: 1, kind: "divert", prefix: ROUTE.prefix, by: "noor", given_ms: SERVER_TIME, expires_ms: null }];
  const { go, shows } = await start(t, { diversions: [{ ...ROUTE, attacks }], orders });
  await go("#/mitigation");
  await shows("#diversions tr", "+29 or more");
  await shows("#view td", "it is released");
});
