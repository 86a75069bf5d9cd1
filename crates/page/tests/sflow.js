// Routers that send sFlow v5: a little web traffic, and the floods that a test asks for.

import { randomBytes, randomInt } from "node:crypto";
import { createSocket } from "node:dgram";

const TICK_MS = 40;
const ONE_IN = 4096;
const SAMPLES_IN_A_DATAGRAM = 10;

const words = (...values) => Buffer.concat(values.map((value) => Buffer.from(new Uint32Array([value]).buffer).reverse()));
const address = (text) => Buffer.from(text.split(".").map(Number));

/** Each gives a protocol, a length, two ports and TCP's flags. */
const VECTORS = {
  web: () => [6, randomInt(2) ? 1500 : randomInt(52, 900), 443, randomInt(1024, 65_536), 0x10],
  syn: () => [6, 60, randomInt(1024, 65_536), 443, 0x02],
  ntp: () => [17, 468, 123, randomInt(1024, 65_536)],
  dns: () => [17, 1400, 53, randomInt(1024, 65_536)],
};

function sample(number, vector, victim) {
  const [protocol, length, from, to, flags] = VECTORS[vector]();
  const transport = protocol === 6 ? words(1, 1, 0x5000_ffff | (flags << 16), 0) : words((length - 20) << 16, 0, 0, 0);
  const source = Buffer.concat([Buffer.from([randomInt(11, 100)]), randomBytes(3)]);
  const packet = Buffer.concat([words(0x4500_0000 | length, 0, 0x4000_0000 | (protocol << 16)), source, address(victim), words((from << 16) | to), transport]);
  const header = Buffer.concat([words(11, length, 0, packet.length), packet]);
  const body = Buffer.concat([words(number, 1, ONE_IN, number * ONE_IN, 0, 1, 2, 1, 1, header.length), header]);
  return Buffer.concat([words(1, body.length), body]);
}

/**
 * `routers` have an `agent`, and the `hosts` that their normal traffic goes to. Each may be made `isSilent`.
 * Floods are `{vector, victim, routers, samples}`, with the samples a second at each of those routers.
 */
export function play(routers, from, [host, port]) {
  const [socket, floods, began] = [createSocket("udp4").bind(0, from), new Set(), performance.now()];
  let last = began;
  const timer = setInterval(() => {
    const now = performance.now();
    const some = (rate, make) => Array.from({ length: Math.floor((rate * (now - last)) / 1000 + Math.random()) }, make);
    for (const router of routers.filter(({ isSilent }) => !isSilent)) {
      const packets = some(150, () => ["web", `${router.hosts}.${randomInt(256)}.${randomInt(256)}`]);
      for (const flood of floods) if (flood.routers.includes(router)) packets.push(...some(flood.samples, () => [flood.vector, flood.victim]));
      while (packets.length) {
        const samples = packets.splice(0, SAMPLES_IN_A_DATAGRAM).map((packet) => sample((router.samples = (router.samples ?? 0) + 1), ...packet));
        const head = words(0, (router.datagrams = (router.datagrams ?? 0) + 1), 3_600_000 + now - began, samples.length);
        socket.send(Buffer.concat([words(5, 1), address(router.agent), head, ...samples]), port, host);
      }
    }
    last = now;
  }, TICK_MS);
  return { floods, stop: () => (clearInterval(timer), socket.close()) };
}
