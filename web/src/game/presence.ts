/** Whether anybody can be taken to see the page: it is visible, and has lately been touched. */

const ABSENT_AFTER_MS = 60_000;

let touched = -Infinity;
// The clock of dates goes on while the machine sleeps.
for (const type of ["pointermove", "click", "keydown", "wheel", "focus"])
  addEventListener(type, () => (touched = Date.now()), { capture: type !== "focus", passive: true });

export const isPlayerPresent = (): boolean => !document.hidden && Math.abs(Date.now() - touched) < ABSENT_AFTER_MS;
