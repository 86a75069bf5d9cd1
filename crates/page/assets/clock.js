// A clock for leases that trusts neither of the browser's. The wall clock may be wrong or may step,
// and the monotonic one may stand still while the machine sleeps. This one runs with the monotonic
// clock and jumps whenever the wall clock jumps ahead, so it can end a lease early but never late.

const JUMP_MS = 50;
let lead = Date.now() - performance.now();
let slept = 0;

/** @returns {number} milliseconds since an arbitrary start */
export function now() {
  const mono = performance.now();
  const newLead = Date.now() - mono;
  if (newLead - lead > JUMP_MS) slept += newLead - lead;
  lead = newLead;
  return mono + slept;
}

/** @param {number} ms */
export const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));
