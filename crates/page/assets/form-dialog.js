// A dialog for a change that an operator signs: it asks for a name and a token beside its own fields, and shows refusals.

import { Refusal, ZonesMissed } from "./cluster.js";
import { el, show } from "./dom.js";

/**
 * What a submitted form can do. `post` fails if no server confirms.
 * @typedef {{value: (name: string) => string, by: string | undefined, post: (path: string, body: object) => Promise<any>}} Submission
 */

/**
 * @param {string} label
 * @param {string} name
 * @param {Record<string, string | number>} [attributes]
 */
export const input = (label, name, attributes = {}) => el("label", {}, label, el("input", { name, autocomplete: "off", autocapitalize: "off", ...attributes }));

/**
 * @param {string} label
 * @param {string} name
 * @param {Record<string, string | number>} attributes
 */
export const checkbox = (label, name, attributes) => el("label", { class: "check" }, el("input", { name, type: "checkbox", ...attributes }), label);

/**
 * @param {import("./cluster.js").Cluster} cluster
 * @param {{title: string, effect: string, verb: string, fields: import("./dom.js").Child[]}} form
 * @param {(submission: Submission) => Promise<void>} send which must be safe to call again
 */
export function openForm(cluster, { title, effect, verb, fields }, send) {
  const [cancel, give] = [el("button", { type: "button" }, "Cancel"), el("button", { class: "give" }, verb)];
  const [complaint, closed] = [el("p", { class: "stale", role: "alert" }), new AbortController()];
  const form = /** @type {HTMLFormElement} */ (
    el(
      "form",
      { method: "dialog" },
      el("h2", {}, title),
      el("p", {}, effect),
      ...fields,
      input("Your name, unless the token is your own", "by", { maxlength: 64, value: localStorage.getItem("name") ?? "" }),
      input("An operator's token, or the admin token", "token", { type: "password", pattern: "\\s*[!-~]+\\s*" }),
      complaint,
      el("p", { class: "actions" }, give, " ", cancel),
    )
  );
  const dialog = /** @type {HTMLDialogElement} */ (el("dialog", { class: "form", "aria-label": title }, form));
  cancel.addEventListener("click", () => dialog.close());
  // The next person at this tab must not find the token.
  dialog.addEventListener("close", () => (closed.abort(), dialog.remove()));
  form.addEventListener("submit", async (event) => {
    event.preventDefault();
    if (give.ariaDisabled) return;
    const data = new FormData(form);
    /** @param {string} name */
    const value = (name) => String(data.get(name) ?? "").replaceAll("\t", " ").trim();
    /** @type {Submission["post"]} */
    const post = (path, body) => cluster.ask(path, { token: value("token"), body: JSON.stringify(body), cancelled: closed.signal });
    localStorage.setItem("name", value("by"));
    give.ariaDisabled = "true";
    show(complaint);
    try {
      await send({ value, by: value("by") || undefined, post });
      dialog.close();
    } catch (error) {
      const isToken = error instanceof Refusal && [401, 403].includes(error.status);
      const known = error instanceof ZonesMissed ? error.message : "No server has confirmed all of it, though it may have been done.";
      show(complaint, isToken ? "That needs an operator's token." : error instanceof Refusal ? error.message : `${known} Sending it again is safe.`);
      give.ariaDisabled = null;
    }
  });
  if (document.querySelector("dialog[open]")) return;
  document.body.append(dialog);
  dialog.showModal();
}
