// What a release would take away, beyond what the person who gives it has named.

import { Refusal } from "./cluster.js";
import * as words from "./words.js";

/**
 * One line for each loss, which stays the same for as long as that loss does.
 * @param {import("./cluster.js").Cluster} cluster
 * @param {string} prefix or an address
 * @param {string} from the attack whose button was pressed, if any
 * @returns {Promise<{lines: string[], up_to?: ReleasePreview["up_to"]} | Refusal>} the refusal of a bad prefix
 */
export async function losses(cluster, prefix, from) {
  /** @type {ReleasePreview} */
  let preview;
  try {
    preview = await cluster.ask(`/v1/release-preview?${new URLSearchParams({ prefix })}`);
  } catch (error) {
    return error instanceof Refusal && error.status === 400 ? error : { lines: ["whatever is in force inside it: no server says what that is"] };
  }
  /** @param {string} net */
  const isNamed = (net) => [net, words.victim({ victim: net })].includes(prefix);
  const named = preview.unprotected.filter(({ victim }) => isNamed(victim));
  const meant = from || (named.length === 1 && named[0]?.id);
  const attacks = preview.unprotected.filter(({ id }) => id !== meant);
  const routes = preview.withdrawn.filter((route) => !isNamed(route.prefix) && (route.by || !route.attacks.some((id) => id === meant)));
  const lines = [
    ...(preview.missed ?? []).map((zone) => `whatever is in force in zone ${zone}, which is out of reach`),
    ...attacks.map(({ id, victim, customer }) => `the protection of ${id} on ${words.victim({ victim })}${customer ? ` (${customer})` : ""}`),
    ...new Set(routes.map(({ action, prefix, by }) => `${action} ${prefix}${by ? `, from ${by}` : ""}`)),
  ];
  return { lines, up_to: preview.up_to };
}
