/** What the player can see, and keeping the keyboard's focus there. */

const STOPS = ":is(button, input, select, a, [tabindex]):not(:disabled, [tabindex='-1'])";

const openWindow = () => document.querySelector<HTMLElement>(".window");

/** To be called before the browser moves the focus. Tab goes round an open window, and passes over what is off the screen. */
export function steerTab(event: KeyboardEvent): void {
  const window = openWindow();
  if (!window) {
    for (const it of document.querySelectorAll<HTMLElement>(".hotspot")) it.tabIndex = isOnScreen(it) ? 0 : -1;
    return;
  }
  const stops = [...window.querySelectorAll<HTMLElement>(STOPS)].filter((it) => it.offsetParent);
  if (event.shiftKey) stops.reverse();
  const focused = document.activeElement;
  if (focused !== window && window.contains(focused) && focused !== stops.at(-1)) return;
  stops[0]?.focus();
  event.preventDefault();
}

function isOnScreen(element: Element): boolean {
  const { left, top, right, bottom } = element.getBoundingClientRect();
  return left >= 0 && top >= 0 && right <= innerWidth && bottom <= innerHeight;
}

/** Whether none of it is scrolled out of sight or covered, as its top and bottom edges show. */
export function isInFullSight(element: Element): boolean {
  const { left, top, right, bottom } = element.getBoundingClientRect();
  return [top + 2, bottom - 2].every((y) => element.contains(document.elementFromPoint((left + right) / 2, y)));
}
