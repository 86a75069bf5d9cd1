// The browser's wall clock may be wrong or may step, and its monotonic one may stand still while the machine
// sleeps. So `mono` also jumps whenever the wall clock jumps ahead: it can end a lease early, but never late.

const JUMP_MS = 50;
let lead = Date.now() - performance.now();
let slept = 0;

/** @returns {Now} */
export function now() {
  const [mono, wall] = [performance.now(), Date.now()];
  const newLead = wall - mono;
  if (newLead - lead > JUMP_MS) slept += newLead - lead;
  lead = newLead;
  return { mono: mono + slept, wall };
}

/** @param {number} ms */
export const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));
