// Prefixes as strings of bits, so that one starts as each prefix around it does.

/**
 * A prefix's family and then its bits.
 * @param {string} prefix as the servers write it
 */
export function bits(prefix) {
  const [address = "", length] = prefix.split("/");
  /** @param {string} part */
  const group = (part) =>
    part.includes(".")
      ? part.split(".").map((byte) => Number(byte).toString(2).padStart(8, "0")).join("")
      : part && parseInt(part, 16).toString(2).padStart(16, "0");
  const [head = "", tail = ""] = address.split("::").map((half) => half.split(":").map(group).join(""));
  return (address.includes(":") ? "6" : "4") + (head.padEnd(128 - tail.length, "0") + tail).slice(0, Number(length));
}

/** @param {string} net as bits */
export const isHost = (net) => net.length === (net.startsWith("4") ? 33 : 129);

/**
 * Whether each address of `net` is in one of `parts`. All are bits.
 * @param {string} net
 * @param {string[]} parts
 * @returns {boolean}
 */
export function isCovered(net, parts) {
  if (parts.some((part) => net.startsWith(part))) return true;
  const inside = parts.filter((part) => part.startsWith(net));
  return inside.length > 0 && isCovered(`${net}0`, inside) && isCovered(`${net}1`, inside);
}
