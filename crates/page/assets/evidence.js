// An answer about one attack that rests on samples. Nothing else on the page waits for it.

import { now } from "./clock.js";

const ENDED_PAUSE_MS = 10_000;

/** @template Answer */
export class Evidence {
  /** @type {Answer | undefined} the last one that came */
  answer;
  hasFailed = false;
  #isAsking = false;
  #askAt = 0;
  #name;
  #isEmpty;

  /**
   * @param {string} name the end of its path
   * @param {(answer: Answer) => boolean} isEmpty
   */
  constructor(name, isEmpty) {
    this.#name = name;
    this.#isEmpty = isEmpty;
  }

  /**
   * @param {Pick<import("./cluster.js").Cluster, "get">} cluster
   * @param {Attack} attack
   */
  async poll(cluster, { id, ended_ms }) {
    if (this.#isAsking || now().mono < this.#askAt) return;
    this.#isAsking = true;
    /** @type {Answer | undefined} */
    const answer = await cluster.get(`/v1/attacks/${encodeURIComponent(id)}/${this.#name}`);
    [this.answer, this.hasFailed, this.#isAsking] = [answer ?? this.answer, !answer, false];
    this.#askAt = ended_ms !== null && answer && !this.#isEmpty(answer) ? now().mono + ENDED_PAUSE_MS : 0;
  }
}
