// Traffic over time. An attack's chart begins with its victim's last ten minutes, on a scale of their own.

import { el } from "./dom.js";
import * as words from "./words.js";

const [HEIGHT, LEFT, RIGHT, TOP, BOTTOM] = [170, 52, 4, 10, 22];
const TICKS_S = [1, 2, 5, 10, 15, 30, 60, 120, 300, 600, 900, 1800, 3600, 7200, 14_400, 21_600, 43_200, 86_400];
const TICK_WIDTH = 90;
/** Of the width. On one scale with ten minutes, a flood of seconds would be a hair. */
const BEFORE_SHARE = 0.25;
/** @type {Record<string, number>} */
const STEPS_BY_KEY = { ArrowLeft: -1, ArrowRight: 1, Home: -Infinity, End: Infinity };

/** When the step that was chosen with a key or a finger begins. Each chart that has it tells its value. */
let chosen = NaN;

document.addEventListener("click", ({ target }) => {
  if (target instanceof SVGRectElement && target.closest(".sizes")) chosen = Number(target.dataset["at"]);
});
document.addEventListener("keydown", (event) => {
  const move = STEPS_BY_KEY[event.key];
  if (!move || event.altKey || !(event.target instanceof SVGSVGElement)) return;
  const times = Array.from(event.target.querySelectorAll("rect"), ({ dataset }) => Number(dataset["at"]));
  const from = times.includes(chosen) ? times.indexOf(chosen) : times.length;
  chosen = times[Math.max(0, Math.min(times.length - 1, from + move))] ?? NaN;
  event.preventDefault();
});

/**
 * @param {TrafficSeries & {before?: TrafficSeries}} sizes
 * @param {"bps" | "pps"} key
 * @param {number[]} marks when routes and rules were sent
 * @param {number} width in pixels, so that its text is never scaled
 */
export function sizeChart(sizes, key, marks, width) {
  const { from_ms, step_ms, before, [key]: values } = sizes;
  const all = before?.[key].length ? [before, sizes] : [sizes];
  const [first, start] = [all[0]?.from_ms ?? from_ms, LEFT + (all.length - 1) * BEFORE_SHARE * (width - LEFT - RIGHT)];
  const [title, unit] = key === "bps" ? ["Bits a second", "bit/s"] : ["Packets a second", "pps"];
  const span = values.length * step_ms;
  const highest = Math.max(1, ...all.flatMap((series) => series[key]).map((value) => value ?? 0));
  const grain = 10 ** Math.floor(Math.log10(highest)) / 2.5;
  const ceiling = Math.ceil(highest / grain) * grain;
  /** @param {number} at */
  const x = (at) => Math.round(10 * (start + (at - from_ms) * (at < from_ms ? (start - LEFT) / (from_ms - first) : (width - start - RIGHT) / span))) / 10;
  /** @param {number} value */
  const y = (value) => Math.round(10 * (TOP + (1 - value / ceiling) * (HEIGHT - TOP - BOTTOM))) / 10;
  const steps = all.flatMap((series) => knownSteps(series, key));
  const outline = steps.map(({ value, at, until, starts, ends }) => `${starts ? `M${x(at)} ${y(0)}` : ""}V${y(value)}H${x(until)}${ends ? `V${y(0)}` : ""}`);
  const grid = [0, ceiling / 2, ceiling].flatMap((value) => [
    el("line", { x1: LEFT, x2: width - RIGHT, y1: y(value), y2: y(value) }),
    el("text", { x: LEFT - 6, y: y(value) + 4 }, words.rate(value, "").trim()),
  ]);
  const least = (span * TICK_WIDTH) / (width - start);
  const tick = TICKS_S.map((s) => s * 1000).find((ms) => ms >= least) ?? Math.ceil(least / 86_400_000) * 86_400_000;
  const times = [];
  for (let at = Math.ceil(from_ms / tick) * tick; x(at) < width - 30; at += tick) {
    const label = span > 86_400_000 ? words.date(at).slice(5, 16) : words.date(at).slice(11, tick < 60_000 ? 19 : 16);
    if (start === LEFT || x(at) > start + TICK_WIDTH / 2) times.push(el("text", { class: "time", x: x(at), y: HEIGHT - 4 }, label));
  }
  if (start > LEFT) times.push(el("text", { class: "before", x: 0, y: HEIGHT - 4 }, `${words.age(from_ms - first)} before`), el("line", { x1: start, x2: start, y1: TOP, y2: HEIGHT }));
  const sent = [...new Set(marks.filter((at) => at >= from_ms && at <= from_ms + span).map(x))];
  const readouts = steps.map(({ value, at, until }) => {
    const box = { x: x(at), y: 0, width: x(until) - x(at), height: y(0) };
    return el("rect", { ...box, "data-at": at, class: at === chosen ? "chosen" : "" }, el("title", {}, `${words.date(at)}: ${words.rate(value, unit)}`));
  });
  const told = el("span", { "aria-live": "polite" }, readouts[steps.findIndex(({ at }) => at === chosen)]?.textContent);
  return el(
    "figure",
    { class: "sizes" },
    el("figcaption", {}, el("span", {}, title), told, sent.length > 0 && el("span", { class: "mark" }, "┊ mitigation sent")),
    el(
      "svg",
      { viewBox: `0 0 ${width} ${HEIGHT}`, role: "img", tabindex: 0, "aria-label": `${title}, up to ${words.rate(highest, unit)}` },
      ...grid,
      ...times,
      el("path", { class: "value", d: outline.join("") }),
      el("path", { class: "mark", d: sent.map((at) => `M${at} ${TOP}V${y(0)}`).join("") }),
      ...readouts,
    ),
  );
}

/**
 * Each says whether it starts or ends a run of known steps.
 * @param {TrafficSeries} series
 * @param {"bps" | "pps"} key
 */
function knownSteps(series, key) {
  const { from_ms, step_ms, [key]: values } = series;
  /** @param {number} k */
  const isGap = (k) => (values[k] ?? null) === null;
  return values.flatMap((value, k) => (value === null ? [] : { value, at: from_ms + k * step_ms, until: from_ms + (k + 1) * step_ms, starts: isGap(k - 1), ends: isGap(k + 1) }));
}

/** @param {HTMLElement} body until it has a chart to measure, the guess must fit a phone */
export const chartWidth = (body) => body.querySelector("figure")?.clientWidth ?? Math.min(600, body.clientWidth || 600);
