// Routers that send sFlow v5: a little web traffic, and the floods that a test asks for.

import { randomInt } from "node:crypto";
import { createSocket } from "node:dgram";

const TICK_MS = 40;
const ONE_IN = 4096;
const SAMPLES_IN_A_DATAGRAM = 10;

const address = (text) => text.split(".").reduce((word, byte) => 256 * word + Number(byte), 0);

/** Each gives a protocol, a length, two ports and TCP's flags. */
const VECTORS = {
  web: () => [6, randomInt(2) ? 1500 : randomInt(52, 900), 443, randomInt(1024, 65_536), 0x10],
  syn: () => [6, 60, randomInt(1024, 65_536), 443, 0x02],
  ntp: () => [17, 468, 123, randomInt(1024, 65_536)],
  video: () => [17, 1382, 7000, 5004],
  dns: () => [17, 1400, 53, randomInt(1024, 65_536)],
};

/** A counter sample that names port 1 "xe-0/0/7", and knows none of its counts. */
const PORT_NAME = [2, 128, 1, 1, 2, 1, 88, 1, ...Array(21).fill(0xffff_ffff), 1005, 12, 8, 0x7865_2d30, 0x2f30_2f37];

/** As 32-bit words. */
function sample(number, vector, victim, { network, isDiscarded } = {}) {
  const [protocol, length, from, to, flags] = VECTORS[vector]();
  const transport = protocol === 6 ? [1, 1, 0x5000_ffff | (flags << 16), 0] : [(length - 20) << 16, 0, 0, 0];
  const source = network ? address(network) + randomInt(256) : randomInt(11 << 24, 100 << 24);
  const packet = [0x4500_0000 | length, 0, 0x4000_0000 | (protocol << 16), source, address(victim), (from << 16) | to, ...transport];
  const header = [11, length, 0, 4 * packet.length, ...packet];
  const body = [number, 1, ONE_IN, number * ONE_IN, 0, 1, isDiscarded ? (1 << 30) | 258 : 2, 1, 1, 4 * header.length, ...header];
  return [1, 4 * body.length, ...body];
}

/**
 * `routers` have an `agent`, and the `hosts` that their normal traffic goes to. Each may be made `isSilent`, or say that it `namesItsPort`.
 * Floods are `{vector, victim, routers, samples}`, with the samples a second at each of those routers.
 * One may come from a /24 `network`, and may be made `isDiscarded`.
 * After a stall of this process, a flood makes up for `backlogMs` at most.
 */
export function play(routers, from, [host, ...ports]) {
  const [socket, floods, began] = [createSocket("udp4").bind(0, from), new Set(), performance.now()];
  let last = began;
  const timer = setInterval(() => {
    const now = performance.now();
    const some = (rate, make, backlogMs = 1000) => Array.from({ length: Math.floor((rate * Math.min(now - last, backlogMs)) / 1000 + Math.random()) }, make);
    for (const router of routers.filter(({ isSilent }) => !isSilent)) {
      const packets = some(150, () => ["web", `${router.hosts}.${randomInt(256)}.${randomInt(256)}`]);
      for (const flood of floods) if (flood.routers.includes(router)) packets.push(...some(flood.samples, () => [flood.vector, flood.victim, flood], flood.backlogMs));
      while (packets.length) {
        const samples = packets.splice(0, SAMPLES_IN_A_DATAGRAM).map((packet) => sample((router.samples = (router.samples ?? 0) + 1), ...packet));
        if (router.namesItsPort && router.datagrams % 25 === 1) samples.push(PORT_NAME);
        const head = [5, 1, address(router.agent), 0, (router.datagrams = (router.datagrams ?? 0) + 1), 3_600_000 + now - began, samples.length];
        for (const port of ports) socket.send(Buffer.from(new Uint32Array(head.concat(...samples)).buffer).swap32(), port, host);
      }
    }
    last = now;
  }, TICK_MS);
  return { floods, stop: () => (clearInterval(timer), socket.close()) };
}
