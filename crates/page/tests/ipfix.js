// A router that exports IPFIX with no cache: one record for each sampled packet. It sends its template only once.

import { randomInt } from "node:crypto";
import { createSocket } from "node:dgram";

const TICK_MS = 40;
const TEMPLATE = 256;

/** `fields` are pairs of a length in bytes and a value. */
const pack = (fields) => Buffer.concat(fields.map(([length, value]) => Buffer.from(value.toString(16).padStart(2 * length, "0"), "hex")));
const set = (id, body) => Buffer.concat([pack([[2, id], [2, 4 + body.length]]), body]);

/**
 * It carries 200 samples a second of web traffic to 10.9.0.0/16. A `flood` is the last byte of a host there, which then
 * gets SYNs. With no `oneIn` it does not state its sampling rate.
 */
export function playIpfix(from, [host, port], oneIn) {
  const socket = createSocket("udp4").bind(0, from);
  /** Each is an element, its length and its value. */
  const record = (victim, flags, bytes) => [
    [8, 4, randomInt(11 << 24, 100 << 24)],
    [12, 4, 0x0a09_0000 + victim],
    [4, 1, 6],
    [7, 2, randomInt(1024, 65_536)],
    [11, 2, 443],
    [6, 1, flags],
    [2, 4, 1],
    [1, 4, bytes],
    ...(oneIn ? [[34, 4, oneIn]] : []),
  ];
  let sequence = 0;
  function send(body, records) {
    socket.send(Buffer.concat([pack([[2, 10], [2, 16 + body.length], [4, Math.floor(Date.now() / 1000)], [4, sequence], [4, 1]]), body]), port, host);
    sequence += records;
  }
  const elements = record(0, 0, 0).flatMap(([element, length]) => [[2, element], [2, length]]);
  send(set(2, pack([[2, TEMPLATE], [2, elements.length / 2], ...elements])), 0);
  const router = { flood: undefined, stop: () => (clearInterval(timer), socket.close()) };
  const timer = setInterval(() => {
    const records = Array.from({ length: 8 }, () => record(randomInt(65_536), 0x10, 1000));
    if (router.flood) records.push(...Array.from({ length: 8 }, () => record(router.flood, 0x02, 40)));
    send(set(TEMPLATE, pack(records.flat().map(([, length, value]) => [length, value]))), records.length);
  }, TICK_MS);
  return router;
}

/**
 * A router with a flow cache, which exports each of its 1,000 downloads once in a timeout, at 1 in 1,000. From the Unix
 * time `floodSince`, 100 reflectors flood 10.9.0.7.
 */
export function playCache(from, [host, port], timeoutMs) {
  const socket = createSocket("udp4").bind(0, from);
  const [FLOWS, SWEEPS] = [1000, 50];
  const record = ({ source, victim, protocol, sourcePort, length }, packets, start, end) => [
    [8, 4, source], [12, 4, 0x0a09_0000 + victim], [4, 1, protocol], [7, 2, sourcePort], [11, 2, 40_000], [6, 1, protocol === 6 ? 0x10 : 0],
    [2, 4, packets], [1, 4, packets * length], [34, 4, 1000], [152, 8, start], [153, 8, end],
  ];
  const flow = (k, kind) => ({ source: (50 << 24) + 4099 * k, exportedAt: Date.now(), sweep: k % SWEEPS, ...kind });
  const downloads = Array.from({ length: FLOWS }, (_, k) => flow(k, { victim: 256 + 61 * k, protocol: 6, sourcePort: 443, length: 1400 }));
  const reflections = Array.from({ length: 100 }, (_, k) => flow(FLOWS + k, { victim: 7, protocol: 17, sourcePort: 123, length: 468 }));
  const elements = record(downloads[0], 0, 0, 0).flatMap(([element, length]) => [[2, element], [2, length]]);
  const template = set(2, pack([[2, TEMPLATE], [2, elements.length / 2], ...elements]));
  let [sequence, sweep] = [0, 0];
  const router = { pps: FLOWS * 2 * 1000, floodSince: Infinity, stop: () => (clearInterval(timer), socket.close()) };
  const timer = setInterval(() => {
    const [now, own] = [Date.now(), sweep++ % SWEEPS];
    const due = (flows, since, perSecond) =>
      flows.filter((it) => it.sweep === own).flatMap((it) => {
        const start = Math.max(since, it.exportedAt);
        const packets = Math.floor((perSecond * (now - start)) / 1000 + Math.random());
        it.exportedAt = now;
        return packets > 0 ? [record(it, packets, start, now)] : [];
      });
    const records = [...due(downloads, 0, 2), ...due(reflections, router.floodSince, 20)];
    const body = Buffer.concat([template, set(TEMPLATE, pack(records.flat().map(([, length, value]) => [length, value])))]);
    socket.send(Buffer.concat([pack([[2, 10], [2, 16 + body.length], [4, Math.floor(now / 1000)], [4, sequence], [4, 1]]), body]), port, host);
    sequence += records.length;
  }, timeoutMs / SWEEPS);
  return router;
}
