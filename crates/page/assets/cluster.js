// Talks to the servers: follows two streams, and asks whichever server answers for the rest.

import { isConfirmed, isDisproved } from "./board.js";
import { now, sleep } from "./clock.js";
import { noteContact } from "./poll.js";
import { share } from "./share.js";

const SILENCE_MS = 1500;
const RETRY_MS = 200;
/** An answer that has begun may take this long on a slow link. */
const BODY_MS = 30_000;
/** A stream that lags by more has little lease left to give, and a new connection sheds its backlog. */
const MAX_LAG_MS = 500;
/** How long a server may be of no use before another is tried. */
const TRADE_AFTER_MS = 1000;
/** With its path, behind a proxy. */
const HOME = new URL(".", location.href).href.slice(0, -1);
/** An order is answered once the ledger holds it, or after 3 s. */
const ORDER_MS = 4500;

/** A server's no, which another server would give too. */
export class Refusal extends Error {
  /**
   * @param {number} status
   * @param {string} message
   */
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

/** A hub's word that an order has not reached every zone. Another hub may reach the rest. */
export class ZonesMissed extends Error {
  /** @param {{reached: string[], missed: string[]}} answer */
  constructor({ reached, missed }) {
    super(`${reached.length ? `It is recorded in zone ${reached.join(", ")}, but has` : "It has"} not reached zone ${missed.join(", ")}.${reached.length ? " The hubs will pass it on." : ""}`);
  }
}

/** @typedef {{token: string, body: string, cancelled: AbortSignal}} Post one that is cancelled goes to no further server */

export class Cluster {
  token = "";
  /** Whether a server has refused the token, and none has taken it since. */
  isRefused = false;
  /** @type {ClusterView | undefined} unset while no server answers */
  view;
  /** @type {Map<string, string>} each server's name by its base URL */
  #servers = new Map([[HOME, ""]]);
  /** @type {string[]} the base URL that each stream is on, or is trying */
  #claimed = [];
  /** @type {Set<string>} */
  #live = new Set();
  #board;
  #attacks;
  #orders;
  #onRefused;

  /**
   * @param {import("./board.js").Board} board
   * @param {import("./attacks.js").Attacks} attacks
   * @param {import("./standing-orders.js").StandingOrders} orders
   * @param {(hadToken: boolean, why?: string) => void} onRefused called when a server wants another token
   */
  constructor(board, attacks, orders, onRefused) {
    this.#orders = orders;
    this.#attacks = attacks;
    this.#board = board;
    this.#onRefused = onRefused;
  }

  /** The names of the servers whose streams are flowing. */
  get followed() {
    return [...this.#live].map((base) => this.#servers.get(base));
  }

  /**
   * Asks the servers in turn, the followed ones first. If a hub lacks a zone, the other followed hub is asked too.
   * @template T
   * @param {string} path
   * @param {Post} [post]
   * @returns {Promise<T>} fails with a `Refusal` if any server gave one
   */
  async ask(path, post) {
    let failure;
    for (const base of this.#bases) {
      if (post?.cancelled.aborted) break;
      try {
        const answer = await this.#json(base, path, post);
        const other = !post && answer.missed && [...this.#live].find((live) => live !== base);
        const second = other ? await this.#json(other, path).catch(() => answer) : answer;
        return (second.missed?.length ?? 0) < answer.missed?.length ? second : answer;
      } catch (error) {
        if (!(failure instanceof Refusal || failure instanceof ZonesMissed)) failure = error;
        // A token may be changing, one server at a time.
        if (error instanceof Refusal && error.status !== 401) break;
      }
    }
    throw failure;
  }

  /**
   * @template T
   * @param {string} path
   * @returns {Promise<T | undefined>} undefined if none answered
   */
  get(path) {
    return this.ask(path).catch(() => undefined);
  }

  /**
   * For an answer that is no JSON. A plain link could not carry the token.
   * @param {string} path
   * @returns {Promise<Blob | undefined>} undefined if none answered
   */
  async getFile(path) {
    for (const base of this.#bases) {
      const file = await this.#fetch(base, path, AbortSignal.timeout(ORDER_MS)).then((answer) => answer.blob()).catch(() => undefined);
      if (file) return file;
    }
    return undefined;
  }

  /**
   * Asks several servers at once.
   * @template T
   * @param {string} path
   * @param {number} most
   * @param {(answer: T) => void} take
   */
  getEach(path, most, take) {
    for (const base of this.#bases.slice(0, most)) this.#json(base, path).then(take, () => undefined);
  }

  /**
   * The first answer, and unless that is enough those of all the servers that are up.
   * @template T
   * @param {string} path
   * @param {(answer: T) => boolean} isEnough
   * @returns {Promise<T[]>}
   */
  async getAllUnless(path, isEnough) {
    /** @type {T | undefined} */
    const first = await this.get(path);
    if (!first) return [];
    if (isEnough(first)) return [first];
    const up = this.#bases.filter((base) => this.view?.servers.some(({ name, reachable }) => reachable && name === this.#servers.get(base)));
    const others = await Promise.all(up.map((base) => this.#json(base, path).catch(() => first)));
    return [first, ...others];
  }

  /**
   * Whether a hub's answer may lack a region's news.
   * @param {Listed | undefined} answer
   * @returns {(region: string) => boolean}
   */
  lacks({ missed } = {}) {
    const heard = this.view?.zones?.filter(({ name }) => !missed?.includes(name)).flatMap(({ regions }) => regions);
    return (region) => Boolean(missed) && !heard?.includes(region);
  }

  get #bases() {
    return [...new Set([...this.#live, ...this.#servers.keys()])];
  }

  async refreshView() {
    /** @type {ClusterView | undefined} */
    const view = await this.get("/v1/cluster");
    this.view = view;
    if (!view) return;
    // The page's own server stays at the address by which the browser reached it.
    const home = this.#servers.get(HOME) || view.server;
    this.#servers = new Map(view.servers.map(({ name, api }) => [name === home ? HOME : new URL(api).origin, name]));
  }

  /** Starts a region over if the ledger has lost its verdict, as when every disk is rolled back. */
  async checkLedger() {
    const [seen, restores] = [this.#board.seen(), this.#board.restores];
    for (const base of [...this.#live].filter((base) => this.#board.follows(base))) {
      /** @type {Statuses | undefined} */
      const answer = await this.#json(base, "/v1/regions").catch(() => undefined);
      if (restores !== this.#board.restores) return;
      if (!answer?.regions.some(isConfirmed)) continue;
      return seen.filter((seen) => isDisproved(seen, answer)).forEach(({ region }) => this.#board.forget(region));
    }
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
      if (base) this.#claimed[source] = base;
      const began = now().mono;
      if (base) await this.#stream(base).catch(() => undefined);
      this.#live.delete(base ?? "");
      await sleep(began + RETRY_MS - now().mono);
    }
  }

  /** @param {string} base */
  async #stream(base) {
    // The stream may be another tab's, so a request of this tab's own sets its clock.
    const asked = now().mono;
    /** @type {Statuses} */
    const first = await this.#json(base, "/v1/regions");
    this.#board.onConnected(base, asked);
    this.#board.onStatuses(now(), base, first);
    const hangUp = new AbortController();
    let [heard, useful] = [now().mono, now().mono];
    const watchdog = setInterval(() => now().mono - heard > SILENCE_MS && hangUp.abort(), RETRY_MS);
    /** @param {Statuses} statuses */
    const onStatuses = (statuses) => {
      const lag = this.#board.onStatuses(now(), base, statuses);
      if (!lag) this.#attacks.offset = statuses.now_ms - heard;
      if (this.#servers.size < 3 || this.#board.dispensable(now(), this.#claimed) !== base) useful = heard;
      if (lag > MAX_LAG_MS || heard - useful > TRADE_AFTER_MS) hangUp.abort();
    };
    /** @param {Verdict} verdict */
    const onVerdict = (verdict) => this.#board.follows(base) && this.#board.onVerdict(verdict) && this.#attacks.onVerdict(verdict);
    /** @param {{event: string | undefined, data: string}[]} burst empty while a large event is on its way */
    const hear = (burst) => {
      heard = noteContact();
      this.#live.add(base);
      for (const { event, data } of burst) {
        if (event !== "update") continue;
        /** @type {StreamUpdate} */
        const { verdicts, statuses, orders } = JSON.parse(data);
        verdicts.forEach(onVerdict);
        if (statuses) onStatuses(statuses);
        if (statuses) this.#orders.onUpdate(base, this.#board.follows(base) ? statuses : { ...statuses, regions: [] }, orders);
      }
    };
    try {
      await share(`${base} ${this.token}`, (signal) => bursts(this.#fetch(base, "/v1/stream?updates=true&orders=true", signal)), hear, hangUp.signal);
    } finally {
      clearInterval(watchdog);
      hangUp.abort();
    }
  }

  /**
   * @param {string} base
   * @param {string} path
   * @param {Post} [post]
   */
  async #json(base, path, post) {
    const unanswered = new AbortController();
    const patience = setTimeout(() => unanswered.abort(), post ? ORDER_MS : SILENCE_MS);
    const signal = AbortSignal.any([unanswered.signal, AbortSignal.timeout(BODY_MS)]);
    return (await this.#fetch(base, path, signal, post).finally(() => clearTimeout(patience))).json();
  }

  /**
   * @param {string} base
   * @param {string} path
   * @param {AbortSignal} signal
   * @param {Post} [post]
   */
  async #fetch(base, path, signal, post) {
    const { token } = post ?? this;
    const headers = new Headers(token ? { Authorization: `Bearer ${token}` } : {});
    const response = await fetch(base + path, { headers, signal, cache: "no-store", ...(post && { method: "POST", body: post.body }) });
    // A proxy answers for a dead server too.
    if (response.ok) noteContact();
    if (response.ok && !post) this.isRefused = false;
    const isDenied = [401, 403].includes(response.status) && !post;
    const { code, error } = isDenied ? await response.clone().json().catch(() => ({})) : {};
    // A customer may have been sent the link to an attack.
    if (code === "not-for-customers") location.replace(location.hash.startsWith("#/attack/") ? location.hash.replace("#/attack/", "report#attack=") : "report");
    // While the token is being changed, one server at a time, a prompt would cover a wall that still works.
    if (isDenied && token === this.token && !this.#live.size) {
      this.isRefused = true;
      this.#onRefused(Boolean(token), code === "expired" ? error : undefined);
    }
    // What a proxy refuses is no JSON, and so no `Refusal`.
    if (response.status >= 400 && response.status < 500) throw new Refusal(response.status, (await response.json()).error);
    const unmet = response.status === 503 && post ? await response.json() : {};
    if (unmet.code === "zones-missed") throw new ZonesMissed(unmet);
    if (!response.ok) throw new Error(`${path}: ${response.status}`);
    return response;
  }
}

/**
 * Server-sent events as Floodwatch writes them, with one data line each. EventSource cannot send a token.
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
