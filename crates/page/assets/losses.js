// What an order would take away. The servers work that out and word it, for the commands too.

import { Refusal } from "./cluster.js";

/** @type {ReleasePreview} */
const UNKNOWN = { summary: "", losses: [{ text: "whatever it ends or displaces: no server says what that is", for_good: false }], up_to: null };

/**
 * @param {import("./cluster.js").Cluster} cluster
 * @param {{kind: string, prefix?: string | undefined, only?: string | undefined, attacks?: string}} order
 * @returns {Promise<ReleasePreview | Refusal>} the refusal of a bad prefix
 */
export async function preview(cluster, order) {
  const query = new URLSearchParams(Object.entries(order).flatMap(([name, value]) => (value ? [[name, value]] : [])));
  try {
    return await cluster.ask(`/v1/release-preview?${query}`);
  } catch (error) {
    return error instanceof Refusal && error.status === 400 ? error : UNKNOWN;
  }
}
