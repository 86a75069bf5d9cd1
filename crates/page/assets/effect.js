// What routers were offered and dropped of a flood, and which of them leak.

import { el, table } from "./dom.js";
import { Evidence } from "./evidence.js";
import * as words from "./words.js";

/** @param {(number | null)[]} steps */
const known = (steps) => steps.filter((step) => step !== null);
/** @param {number[]} steps */
const mean = (steps) => steps.reduce((sum, step) => sum + step, 0) / steps.length;

export class EffectSection {
  /** @type {Evidence<Effect>} */
  evidence = new Evidence("effect", ({ offered_bps }) => !offered_bps.length);

  /**
   * What an attack's two charts show.
   * @param {Sizes | undefined} sizes
   * @param {number | null} ended_ms
   */
  series(sizes, ended_ms) {
    if (!sizes) return {};
    // The calm that it took to end the attack is no part of it.
    const steps = Math.ceil(((ended_ms ?? Infinity) - sizes.from_ms) / sizes.step_ms) + 1;
    const [bps, pps] = sizes.pps.length ? [sizes.reported_bps, sizes.reported_pps].map((values) => ({ ...sizes, values: values.slice(0, steps) })) : [];
    return { bits: this.#chart((bps?.values.length ?? 0) * (bps?.step_ms ?? 0)) ?? bps, pps };
  }

  /**
   * Its steps, if they tell of drops, and cover at least half as much as the chart that they would replace.
   * @param {number} sizedMs
   */
  #chart(sizedMs) {
    if (!this.evidence.answer) return undefined;
    const { from_ms, step_ms, offered_bps, discarded_bps } = this.evidence.answer;
    const markedMs = known(discarded_bps).length * step_ms;
    return markedMs > 0 && 2 * markedMs >= sizedMs ? { from_ms, step_ms, values: offered_bps, dropped: discarded_bps } : undefined;
  }

  /**
   * @param {Attack} attack
   * @param {boolean} isLive
   */
  draw({ ended_ms }, isLive) {
    const { answer, hasFailed } = this.evidence;
    if (!answer?.offered_bps.length && !answer?.leaking.length) return el("section", { id: "effect" });
    const isOpen = ended_ms === null;
    const isCurrent = !isOpen || (isLive && !hasFailed);
    const first = isOpen ? -1 : 0;
    const [offered, dropped] = [known(answer.offered_bps.slice(first)), known(answer.discarded_bps.slice(first))];
    const marked = answer.offered_bps.slice(first).filter((_, k) => answer.discarded_bps.slice(first)[k] !== null);
    /** @param {string} name @param {string | false} text */
    const fact = (name, text) => el("div", { "data-key": name }, el("dt", {}, isOpen ? name : `${name}, on average`), el("dd", {}, isCurrent ? text || "Not known" : "?"));
    const leaks = (isOpen && isCurrent ? answer.leaking : []).map(({ vantage, router, bps, note }) => [router ?? `#${vantage}`, words.rate(bps, "bit/s"), note]);
    return el(
      "section",
      { id: "effect" },
      el("h3", {}, "What the routers drop"),
      el(
        "dl",
        {},
        fact("Offered", offered.length > 0 && words.rate(mean(offered), "bit/s")),
        fact("Dropped", dropped.length > 0 && `${words.rate(mean(dropped), "bit/s")} (${words.percent(mean(dropped) / (mean(known(marked)) || 1))})`),
      ),
      answer.actions?.some(({ action, state }) => action === "divert" && state === "announced") && el("p", { class: "quiet" }, "It was diverted, and what a scrubbing centre drops is not counted here."),
      leaks.length > 0 && el("p", { class: "advisory" }, `${words.count(leaks.length, "router")} still ${leaks.length > 1 ? "deliver" : "delivers"} the flood, while the others drop it.`),
      leaks.length > 0 && table(["leaking router", "delivers", "note"], leaks),
    );
  }
}
