// A browser opens six connections to a server at most, so its tabs share one stream from each.
//
// The tab with the stream's lock reads it, and repeats each event to the others. They queue for the lock, so one
// takes over as soon as that tab closes. A tab that joins steals the lock, so a frozen holder cannot keep it.
// Only events are shared: each tab times their leases by its own clock.

/**
 * Hears a stream until it ends or fails, or until `signal` aborts.
 * @template T
 * @param {string} secret what the tabs that share it have in common: its server, and their token
 * @param {(signal: AbortSignal) => AsyncIterable<T>} open
 * @param {(event: T) => void} hear
 * @param {AbortSignal} signal
 */
export async function share(secret, open, hear, signal) {
  // A page that a proxy serves over plain HTTP is given no locks.
  if (!isSecureContext) {
    for await (const event of open(signal)) hear(event);
    return;
  }
  // Any tab can list the locks' names.
  const name = new Uint32Array(await crypto.subtle.digest("SHA-256", new TextEncoder().encode(secret))).join("-");
  const channel = new BroadcastChannel(name);
  channel.onmessage = ({ data }) => hear(data);
  /** @param {AbortSignal} until */
  async function relay(until) {
    for await (const event of open(until)) {
      channel.postMessage(event);
      hear(event);
    }
  }
  try {
    await inTurns(name, relay, signal);
  } finally {
    channel.close();
  }
}

/**
 * Runs `job` while this tab has the lock, and again whenever it gets a stolen lock back.
 * @param {string} name
 * @param {(until: AbortSignal) => Promise<void>} job
 * @param {AbortSignal} signal
 */
async function inTurns(name, job, signal) {
  for (let steal = true; ; steal = false) {
    const turn = new AbortController();
    try {
      return await navigator.locks.request(name, steal ? { steal } : { signal }, () => job(AbortSignal.any([signal, turn.signal])));
    } catch (error) {
      const stolen = error instanceof DOMException && error.name === "AbortError" && !signal.aborted;
      if (!stolen) throw error;
    } finally {
      turn.abort();
    }
  }
}
