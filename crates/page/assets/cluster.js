// Talks to the servers: follows two streams, and asks whichever server answers for the rest.

import { now, sleep } from "./clock.js";
import { share } from "./share.js";

const SILENCE_MS = 1500;
const RETRY_MS = 200;
const CLOCK_CHECK_MS = 2000;

export class Cluster {
  token = "";
  /** @type {ClusterView | undefined} unset while no server answers */
  view;
  /** @type {Map<string, string>} each server's name by its base URL */
  #servers = new Map([[location.origin, ""]]);
  /** @type {string[]} the base URL that each stream is on, or is trying */
  #claimed = [];
  /** @type {Set<string>} */
  #live = new Set();
  #board;
  #onRefused;

  /**
   * @param {import("./board.js").Board} board
   * @param {() => void} onRefused called when a server wants another token
   */
  constructor(board, onRefused) {
    this.#board = board;
    this.#onRefused = onRefused;
  }

  /** The names of the servers whose streams are flowing. */
  get followed() {
    return [...this.#live].map((base) => this.#servers.get(base));
  }

  /**
   * Asks the servers in turn, the followed ones first.
   * @template T
   * @param {string} path
   * @returns {Promise<T | undefined>} undefined if none answered
   */
  async get(path) {
    for (const base of new Set([...this.#live, ...this.#servers.keys()])) {
      const answer = await this.#json(base, path).catch(() => undefined);
      if (answer) return answer;
    }
    return undefined;
  }

  async refreshView() {
    /** @type {ClusterView | undefined} */
    const view = await this.get("/v1/cluster");
    this.view = view;
    if (!view) return;
    // The page's own server stays at the address by which the browser reached it.
    const home = this.#servers.get(location.origin) || view.server;
    this.#servers = new Map(view.servers.map(({ name, api }) => [name === home ? location.origin : new URL(api).origin, name]));
  }

  /**
   * Keeps one stream flowing for ever, from a server that the other stream is not on.
   * @param {number} source
   */
  async follow(source) {
    for (;;) {
      const bases = [...this.#servers.keys()];
      const last = bases.indexOf(this.#claimed[source] ?? this.#claimed[0] ?? "");
      const base = [...bases.slice(last + 1), ...bases.slice(0, last + 1)].find(
        (candidate) => candidate !== this.#claimed[1 - source],
      );
      if (base) {
        this.#claimed[source] = base;
        await this.#stream(source, base).catch(() => undefined);
        this.#live.delete(base);
      }
      await sleep(RETRY_MS);
    }
  }

  /**
   * @param {number} source
   * @param {string} base
   */
  async #stream(source, base) {
    let offset = await this.#clockOffset(base);
    const hangUp = new AbortController();
    let heard = now();
    const watchdog = setInterval(() => now() - heard > SILENCE_MS && hangUp.abort(), RETRY_MS);
    const clockCheck = setInterval(async () => (offset = await this.#clockOffset(base).catch(() => offset)), CLOCK_CHECK_MS);
    /** @param {{event: string | undefined, data: string}} message */
    const hear = ({ event, data }) => {
      heard = now();
      this.#live.add(base);
      if (event === "verdict") this.#board.addVerdict(JSON.parse(data));
      if (event === "status") {
        /** @type {Statuses} */
        const statuses = JSON.parse(data);
        this.#board.addStatuses(source, statuses, Math.min(heard, statuses.now_ms + offset));
      }
    };
    try {
      await share(base, (signal) => bursts(this.#fetch(base, "/v1/stream", signal)), (burst) => burst.forEach(hear), hangUp.signal);
    } finally {
      clearInterval(watchdog);
      clearInterval(clockCheck);
      hangUp.abort();
    }
  }

  /**
   * A lower bound on the page's clock less the server's. With it, an event that waited in a buffer
   * while the tab slept is seen to be old.
   * @param {string} base
   */
  async #clockOffset(base) {
    const asked = now();
    /** @type {Statuses} */
    const statuses = await this.#json(base, "/v1/regions");
    return asked - statuses.now_ms;
  }

  /**
   * @param {string} base
   * @param {string} path
   */
  async #json(base, path) {
    return (await this.#fetch(base, path, AbortSignal.timeout(SILENCE_MS))).json();
  }

  /**
   * @param {string} base
   * @param {string} path
   * @param {AbortSignal} signal
   */
  async #fetch(base, path, signal) {
    const { token } = this;
    const headers = new Headers(token ? { Authorization: `Bearer ${token}` } : {});
    const response = await fetch(base + path, { headers, signal, cache: "no-store" });
    // While the token is being changed, one server at a time, a prompt would cover a wall that still works.
    if (response.status === 401 && token === this.token && !this.#live.size) this.#onRefused();
    if (!response.ok) throw new Error(`${path}: ${response.status}`);
    return response;
  }
}

/**
 * Server-sent events as Floodwatch writes them, with one data line each. EventSource cannot send a token.
 * Those that arrive together stay together, since a draw between a verdict and its status shows unknown.
 * @param {Promise<Response>} response
 */
async function* bursts(response) {
  const reader = (await response).body?.pipeThrough(new TextDecoderStream()).getReader();
  let rest = "";
  for (let chunk; (chunk = (await reader?.read())?.value) !== undefined; ) {
    const blocks = (rest + chunk).split("\n\n");
    rest = blocks.pop() ?? "";
    yield blocks.map((block) => ({ event: /^event: ?(.*)/m.exec(block)?.[1], data: /^data: ?(.*)/m.exec(block)?.[1] ?? "" }));
  }
}
