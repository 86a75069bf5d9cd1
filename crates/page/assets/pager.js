// Shows a long list a page at a time. Drawing a thousand rows would take so long that the wall's leases ran out.

import { el, goTo } from "./dom.js";

export const ROWS = 100;

export class Pager {
  /** The first row that is shown, from 0. */
  first = 0;
  #rows;

  constructor(rows = ROWS) {
    this.#rows = rows;
  }

  /**
   * @template T
   * @param {T[]} all
   */
  rows(all) {
    return all.slice(this.first, this.first + this.#rows);
  }

  /**
   * Goes to the top of the list that holds the button.
   * @param {EventTarget | null} clicked
   * @returns whether that is one of its buttons
   */
  turn(clicked) {
    if (!(clicked instanceof HTMLElement && clicked.dataset["turn"])) return false;
    this.first = Math.max(0, this.first + this.#rows * Number(clicked.dataset["turn"]));
    goTo(clicked.closest("[tabindex]"));
    return true;
  }

  /**
   * @param {string} back
   * @param {string | false} on false at the list's end
   */
  buttons(back, on) {
    /** @param {number} pages @param {string} text */
    const button = (pages, text) => el("button", { type: "button", "data-turn": pages, "data-key": pages }, text);
    return el("p", { class: "actions pager" }, this.first > 0 && button(-1, back), on && button(1, on));
  }
}
