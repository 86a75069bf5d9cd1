// What a flood is made of.

import { el } from "./dom.js";
import { Evidence } from "./evidence.js";
import * as words from "./words.js";

const ROWS = 6;
/** @type {Record<number, string>} */
const PROTOCOLS = { 1: "ICMP", 6: "TCP", 17: "UDP", 47: "GRE", 58: "ICMPv6" };

export class ProfileSection {
  /** @type {Evidence<AttackProfile>} */
  evidence = new Evidence("profile", ({ samples }) => !samples);
  #hasDownloadFailed = false;

  /**
   * @param {Pick<import("./cluster.js").Cluster, "getFile">} cluster
   * @param {string} id
   */
  async download(cluster, id) {
    const file = await cluster.getFile(`/v1/attacks/${encodeURIComponent(id)}/samples.pcap`);
    this.#hasDownloadFailed = !file;
    if (file) Object.assign(document.createElement("a"), { href: URL.createObjectURL(file), download: `${id}.pcap` }).click();
  }

  /**
   * @param {Attack} attack
   * @param {boolean} isLive
   */
  draw({ victim, ended_ms }, isLive) {
    const { answer: profile, hasFailed } = this.evidence;
    /** @param {...import("./dom.js").Child} parts */
    const section = (...parts) => el("section", { id: "profile" }, parts.length > 0 && el("h3", {}, "What it is made of"), ...parts);
    /** @param {string} text */
    const remark = (text) => section(el("p", { class: "quiet" }, text));
    if (!victim) return section();
    if (!profile) return hasFailed ? remark("No server says just now. Trying again.") : section();
    if (!profile.samples) return remark(ended_ms === null ? "No sample has come yet." : "No server holds a sample of this attack.");
    const isCurrent = ended_ms !== null || (isLive && !hasFailed);
    /** @param {string} name @param {number | null} share */
    const fact = (name, share) => el("div", { "data-key": name }, el("dt", {}, name), el("dd", {}, !isCurrent ? "?" : share === null ? "Not known" : words.percent(share)));
    return section(
      el(
        "p",
        { class: "actions" },
        el("span", { class: "quiet" }, `Shares of its packets, from ${words.count(profile.samples, "sample")}.`),
        el("button", { type: "button", id: "download-samples" }, "Download the pcap"),
        this.#hasDownloadFailed && el("span", { role: "alert" }, "No server has sent it."),
      ),
      el("dl", {}, fact("Matched by rules", profile.matched_share), fact("Discarded by routers", profile.discarded_share)),
      el("div", { class: "shares" }, ...lists(profile)),
    );
  }
}

/** @param {AttackProfile} profile */
function lists(profile) {
  const fragments = profile.fragment_share > 0 ? [{ protocol: -1, share: profile.fragment_share }] : [];
  return [
    list("Source networks", profile.sources, ({ prefix }) => prefix),
    list("Source ASNs", profile.asns, ({ asn }) => `AS${asn}`),
    list("Interfaces", profile.interfaces, ({ vantage, router, ifindex, name }) => `${router ?? `#${vantage}`} ${name ?? (ifindex ? `ifIndex ${ifindex}` : "")}`),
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
  const items = rows.slice(0, ROWS).map((row) => el("li", {}, el("span", {}, name(row)), el("meter", { value: row.share, "aria-hidden": "true" }), el("span", {}, words.percent(row.share))));
  return items.length > 0 && el("div", { "data-key": title }, el("h4", {}, title), el("ul", {}, ...items));
}
