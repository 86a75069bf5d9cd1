// What a flood is made of.

import { el } from "./dom.js";
import * as words from "./words.js";

const ROWS = 6;
/** @type {Record<number, string>} */
const PROTOCOLS = { 1: "ICMP", 6: "TCP", 17: "UDP", 47: "GRE", 58: "ICMPv6" };

/** @param {number} share */
export const percent = (share) => `${(100 * share).toFixed(share > 0 && share < 0.095 ? 1 : 0)}%`;

/**
 * @param {Attack} attack
 * @param {AttackProfile | undefined} profile
 */
export function profileSection({ id, victim, ended_ms }, profile) {
  if (!victim || !profile) return el("section", { id: "profile" });
  const heading = el("h3", {}, "What it is made of");
  if (!profile.samples) {
    return el("section", { id: "profile" }, heading, el("p", { class: "quiet" }, ended_ms === null ? "No sample has come yet." : "No server holds a profile of this attack."));
  }
  const download = el("button", { type: "button", "data-download": `/v1/attacks/${encodeURIComponent(id)}/samples.pcap`, "data-name": `${id}.pcap` }, "Download the pcap");
  const basis = el("span", { class: "quiet" }, `Shares of its packets, from ${words.count(profile.samples, "sample")}.`);
  return el("section", { id: "profile" }, heading, el("p", { class: "actions" }, basis, download), el("div", { class: "shares" }, ...lists(profile)));
}

/** @param {AttackProfile} profile */
function lists(profile) {
  const fragments = profile.fragment_share > 0 ? [{ protocol: -1, share: profile.fragment_share }] : [];
  return [
    list("Source networks", profile.sources, ({ prefix }) => prefix),
    list("Source ASNs", profile.asns, ({ asn }) => `AS${asn}`),
    list("Interfaces", profile.interfaces ?? [], ({ vantage, router, ifindex, name }) => `${router ?? `#${vantage}`} ${name ?? (ifindex ? `ifIndex ${ifindex}` : "")}`),
    list("Protocols", [...profile.protocols, ...fragments], ({ protocol }) => (protocol < 0 ? "in fragments" : (PROTOCOLS[protocol] ?? String(protocol)))),
    list("Source ports", profile.source_ports, ({ port }) => String(port)),
    list("Destination ports", profile.destination_ports, ({ port }) => String(port)),
    list("IP lengths", profile.lengths, ({ from, to }) => `${from} to ${to}`),
    list("TCP flags", profile.tcp_flags, ({ flags }) => flags.toUpperCase()),
  ];
}

/**
 * @template {{share: number}} Row
 * @param {string} title
 * @param {Row[]} rows
 * @param {(row: Row) => string} name
 */
function list(title, rows, name) {
  const items = rows.slice(0, ROWS).map((row) => el("li", {}, el("span", {}, name(row)), el("meter", { value: row.share, "aria-hidden": "true" }), el("span", {}, percent(row.share))));
  return items.length > 0 && el("div", { "data-key": title }, el("h4", {}, title), el("ul", {}, ...items));
}
