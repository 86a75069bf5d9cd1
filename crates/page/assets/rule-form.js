// The fields of the order dialog that make up a Flowspec rule, and what that rule would match.

import { Refusal } from "./cluster.js";
import { byId } from "./dom.js";
import { percent } from "./profile.js";
import * as words from "./words.js";

const fields = /** @type {HTMLFieldSetElement} */ (byId("order-rule"));

/** @param {string} name */
const field = (name) => /** @type {HTMLInputElement} */ (byId(`rule-${name}`));

field("action").addEventListener("change", offerValue);

function offerValue() {
  const example = field("action").querySelector(":checked")?.getAttribute("data-example");
  Object.assign(field("value"), { disabled: !example, placeholder: example ?? "", value: "" });
}

/** @param {boolean} isAsked */
export function offerRule(isAsked) {
  Object.assign(fields, { hidden: !isAsked, disabled: !isAsked });
  for (const own of fields.elements) /** @type {HTMLInputElement} */ (own).value = "";
  offerValue();
}

/** @returns {Rule} */
export function typedRule() {
  /** @param {string} name */
  const typed = (name) => field(name).value.trim() || undefined;
  const [shortest = 0, longest = shortest] = (typed("length") ?? "0-65535").split("-").map(Number);
  const [action, value = ""] = [typed("action"), typed("value")];
  return {
    match: {
      protocol: typed("protocol"),
      source_port: typed("source-port"),
      destination_port: typed("port"),
      tcp_flags: typed("flags"),
      fragment: Boolean(typed("fragments")),
      longer_than: shortest > 0 ? shortest - 1 : undefined,
      shorter_than: longest < 65535 ? longest + 1 : undefined,
    },
    // What is no number goes as text, for the server to refuse. As a null it would make the rule discard.
    then: action ? { [action]: value && Number.isFinite(Number(value)) ? Number(value) : value } : {},
  };
}

/**
 * One line for the flood, and one for the calm traffic. It throws a Refusal if the rule is not valid.
 * @param {import("./cluster.js").Cluster} cluster
 * @param {string} prefix
 * @param {Rule} rule
 */
export async function preview(cluster, prefix, { match }) {
  /** @param {MatchedTraffic} traffic @param {string} what */
  const line = ({ share, samples }, what) =>
    share === null ? `There are no samples of ${what}.` : `It would match ${percent(share)} of ${what}, by ${words.count(samples, "sample")}.`;
  try {
    /** @type {FilterPreview} */
    const { attacks, flood, calm } = await cluster.ask(`/v1/filter-preview?${new URLSearchParams({ prefix, match: JSON.stringify(match) })}`);
    return [attacks.length ? line(flood, "the flood") : "No attack is open there.", line(calm, "the calm traffic")];
  } catch (error) {
    if (error instanceof Refusal && error.status === 400) throw error;
    return ["No server says what the rule would match."];
  }
}
