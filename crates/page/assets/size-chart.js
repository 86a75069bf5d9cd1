// An attack's size from its begin to its end.

import { el } from "./dom.js";
import * as words from "./words.js";

const [HEIGHT, LEFT, RIGHT, TOP, BOTTOM] = [170, 52, 4, 10, 22];
const TICKS_S = [1, 2, 5, 10, 15, 30, 60, 120, 300, 600, 900, 1800, 3600, 7200, 14_400, 21_600, 43_200, 86_400];
const TICK_WIDTH = 90;
/** @type {Record<string, number>} */
const STEPS_BY_KEY = { ArrowLeft: -1, ArrowRight: 1, Home: -Infinity, End: Infinity };

/** When the step that was chosen with a key or a finger begins. Each chart that has it tells its value. */
let chosen = NaN;
export const chosenStep = () => chosen;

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
 * @param {{from_ms: number, step_ms: number, values: (number | null)[], dropped?: (number | null)[], attacks?: {began_ms: number, ended_ms: number | null}[]}} sizes `dropped` is a part of `values`
 * @param {"bps" | "pps"} key
 * @param {number[]} marks when routes and rules were sent
 * @param {number} width in pixels, so that its text is never scaled
 */
export function sizeChart(sizes, key, marks, width) {
  const { from_ms, step_ms, values, dropped, attacks = [] } = sizes;
  const [title, unit] = key === "bps" ? ["Bits a second", "bit/s"] : ["Packets a second", "pps"];
  const span = values.length * step_ms;
  const highest = Math.max(1, ...values.map((value) => value ?? 0));
  const grain = 10 ** Math.floor(Math.log10(highest)) / 2.5;
  const ceiling = Math.ceil(highest / grain) * grain;
  /** @param {number} at */
  const x = (at) => Math.round(10 * (LEFT + ((at - from_ms) / span) * (width - LEFT - RIGHT))) / 10;
  /** @param {number} value */
  const y = (value) => Math.round(10 * (TOP + (1 - value / ceiling) * (HEIGHT - TOP - BOTTOM))) / 10;
  /** @param {(number | null)[]} all */
  const known = (all) => all.flatMap((value, k) => (value === null ? [] : { value, k, at: from_ms + k * step_ms }));
  /** @param {(number | null)[]} all */
  const outline = (all) =>
    known(all).map(({ value, k, at }) => {
      const [starts, ends] = [(all[k - 1] ?? null) === null, (all[k + 1] ?? null) === null];
      return `${starts ? `M${x(at)} ${y(0)}` : ""}V${y(value)}H${x(at + step_ms)}${ends ? `V${y(0)}` : ""}`;
    });
  const steps = known(values);
  const grid = [0, ceiling / 2, ceiling].flatMap((value) => [
    el("line", { x1: LEFT, x2: width - RIGHT, y1: y(value), y2: y(value) }),
    el("text", { x: LEFT - 6, y: y(value) + 4 }, words.rate(value, "").trim()),
  ]);
  const least = (span * TICK_WIDTH) / (width - LEFT);
  const tick = TICKS_S.map((s) => s * 1000).find((ms) => ms >= least) ?? Math.ceil(least / 86_400_000) * 86_400_000;
  const times = [];
  for (let at = Math.ceil(from_ms / tick) * tick; x(at) < width - 30; at += tick) {
    const label = tick >= 86_400_000 ? words.date(at).slice(0, 10) : span > 86_400_000 ? words.date(at).slice(5, 16) : words.date(at).slice(11, tick < 60_000 ? 19 : 16);
    times.push(el("text", { class: "time", x: x(at), y: HEIGHT - 4 }, label));
  }
  const sent = [...new Set(marks.filter((at) => at >= from_ms && at <= from_ms + span).map(x))];
  const shown = attacks.filter(({ began_ms, ended_ms }) => began_ms < from_ms + span && (ended_ms ?? Infinity) >= from_ms);
  const shades = shown.map(({ began_ms, ended_ms }) => {
    const left = x(Math.max(began_ms, from_ms));
    return `M${left} ${TOP}H${Math.max(left + 1, x(Math.min(ended_ms ?? Infinity, from_ms + span)))}V${y(0)}H${left}Z`;
  });
  const readouts = steps.map(({ value, k, at }) => {
    const box = { x: x(at), y: 0, width: x(at + step_ms) - x(at), height: y(0) };
    const part = dropped?.[k] ?? null;
    const text = `${words.date(at)}: ${words.rate(value, unit)}${part === null ? "" : `, of which ${words.rate(part, unit)} dropped`}`;
    return el("rect", { ...box, "data-at": at, class: at === chosen ? "chosen" : "" }, el("title", {}, text));
  });
  const told = el("span", { "aria-live": "polite" }, readouts[steps.findIndex(({ at }) => at === chosen)]?.textContent);
  return el(
    "figure",
    { class: "sizes" },
    el(
      "figcaption",
      {},
      el("span", {}, title),
      told,
      dropped && el("span", { class: "value" }, "━ offered"),
      dropped && el("span", { class: "dropped" }, "■ dropped"),
      shades.length > 0 && el("span", { class: "attacked" }, "■ under attack"),
      sent.length > 0 && el("span", { class: "mark" }, "┊ mitigation sent"),
    ),
    el(
      "svg",
      { viewBox: `0 0 ${width} ${HEIGHT}`, role: "img", tabindex: 0, "aria-label": `${title}, up to ${words.rate(highest, unit)}` },
      ...grid,
      ...times,
      shades.length > 0 && el("path", { class: "attacked", d: shades.join("") }),
      el("path", { class: "dropped", d: outline(dropped ?? []).join("") }),
      el("path", { class: "value", d: outline(values).join("") }),
      el("path", { class: "mark", d: sent.map((at) => `M${at} ${TOP}V${y(0)}`).join("") }),
      ...readouts,
    ),
  );
}

/** @param {HTMLElement} body until it has a chart to measure, the guess must fit a phone */
export const chartWidth = (body) => body.querySelector("figure")?.clientWidth ?? Math.min(600, body.clientWidth || 600);
