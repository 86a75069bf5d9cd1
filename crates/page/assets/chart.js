// A gauge's last minute against its threshold.

import { el } from "./dom.js";

export const SPAN_MS = 60_000;
/** Samples further apart are not joined: nothing is known of the time between them. */
const GAP_MS = 1500;
const [HEIGHT, LEFT, TOP, BOTTOM] = [124, 44, 8, 18];

/** @typedef {{at: number, value: number, threshold: number | null}} Point */

/**
 * @param {string} title
 * @param {Point[]} points oldest first
 * @param {number} now
 * @param {number} width in pixels, so that its text is never scaled
 */
export function chart(title, points, now, width) {
  const highest = Math.max(1, ...points.flatMap(({ value, threshold }) => [value, (threshold ?? 0) * 1.3]));
  const step = 10 ** Math.floor(Math.log10(highest));
  const ceiling = Math.ceil(highest / step) * step;
  /** @param {number} at */
  const x = (at) => width - ((now - at) / SPAN_MS) * (width - LEFT);
  /** @param {number} value */
  const y = (value) => TOP + (1 - value / ceiling) * (HEIGHT - TOP - BOTTOM);
  /** @param {"value" | "threshold"} key */
  const line = (key) => {
    const known = points.filter((point) => point[key] !== null);
    const moves = known.map((point, index) => {
      const joined = point.at - (known[index - 1]?.at ?? -Infinity) < GAP_MS;
      return `${joined ? "L" : "M"}${x(point.at).toFixed(1)} ${y(point[key] ?? 0).toFixed(1)}`;
    });
    return el("path", { class: key, d: moves.join("") });
  };
  const grid = [0, ceiling / 2, ceiling].flatMap((value) => [
    el("line", { x1: LEFT, x2: width, y1: y(value), y2: y(value) }),
    el("text", { x: LEFT - 6, y: y(value) + 4 }, String(value)),
  ]);
  const times = [45, 30, 15, 0].map((s) => el("text", { x: x(now - s * 1000), y: HEIGHT - 2 }, s ? `−${s} s` : "now"));
  const last = points.findLast(({ at }) => now - at < GAP_MS);
  return el(
    "figure",
    {},
    el(
      "figcaption",
      {},
      el("span", {}, title),
      last && el("span", { class: "value" }, `━ ${last.value}`),
      last && el("span", { class: "threshold" }, last.threshold === null ? "too few heard to test" : `╍ alarms at ${last.threshold}`),
    ),
    el("svg", { viewBox: `0 0 ${width} ${HEIGHT}`, role: "img", "aria-label": title }, ...grid, ...times, line("threshold"), line("value")),
  );
}
