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
