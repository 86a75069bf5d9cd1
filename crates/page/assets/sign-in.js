// The token that the page reads with. No data stays on the screen of a tab whose token is refused or signed out.

import { byId } from "./dom.js";

const login = /** @type {HTMLDialogElement} */ (byId("login"));
const token = /** @type {HTMLInputElement} */ (byId("token"));
/** Whatever the page shows of the cluster goes into an element that it was served with empty. */
const filled = [...document.querySelectorAll("body [id]:empty")];
const usualRefusal = byId("refused").textContent;
/** Each sign-out changes this item of all tabs' storage. A tab's token counts while its own copy is equal, so a tab that was away learns of it too. */
const SIGN_OUT = "sign-out";
const isSignedOut = () => sessionStorage.getItem(SIGN_OUT) !== localStorage.getItem(SIGN_OUT);

/** @param {{token: string}} cluster */
export function takeTokens(cluster) {
  function signIn() {
    cluster.token = token.value.trim();
    const last = localStorage.getItem(SIGN_OUT);
    sessionStorage.setItem("token", cluster.token);
    if (last) sessionStorage.setItem(SIGN_OUT, last);
    byId("sign-out").hidden = false;
  }
  function signOut() {
    sessionStorage.clear();
    location.reload();
  }
  if (isSignedOut()) sessionStorage.clear();
  // A token that no header can carry would fail each request before a server could refuse it.
  token.value = sessionStorage.getItem("token") ?? "";
  if (token.validity.valid) signIn();
  login.addEventListener("submit", signIn);
  for (const type of ["storage", "pageshow"]) addEventListener(type, () => cluster.token && isSignedOut() && signOut());
  byId("sign-out").addEventListener("click", () => {
    localStorage.setItem(SIGN_OUT, String(Math.random()));
    signOut();
  });
}

/**
 * @param {boolean} hadToken
 * @param {string} [why] in the server's words
 */
export function askForToken(hadToken, why) {
  if (login.open) return;
  for (const dialog of document.querySelectorAll("dialog")) dialog.close();
  byId("refused").textContent = why ? `A server refuses this token: ${why}.` : usualRefusal;
  byId("refused").hidden = !hadToken;
  login.showModal();
  token.select();
}

/** @param {boolean} isRefused */
export function showAccess(isRefused) {
  byId("main").hidden = isRefused;
  if (!isRefused) return;
  filled.forEach((element) => element.replaceChildren());
  document.title = "Signed out · Floodwatch";
}
