/** No click or key press may reach a button that the player was not aiming at. */

/** As long as it takes to see a change, and to stop a finger that is already on its way. */
const REACTION_MS = 700;
/** A change that comes this soon after a press is that press's own doing, and so is expected. */
const RESPONSE_MS = 120;

/** `root` has the page's buttons. */
export function guardClicks(root: HTMLElement): void {
  guardDoubleClicks();
  guardAgainstShifts(root);
  // A held Enter would go on to whatever its first press has opened.
  addEventListener("keydown", (event) => event.repeat && event.key === "Enter" && event.preventDefault(), true);
}

const labelOf = (button: Element) => button.ariaLabel ?? button.textContent;

function swallow(event: Event): void {
  event.preventDefault();
  event.stopPropagation();
}

/**
 * The first half of a double click often changes what is under the pointer: a window closes, a list moves up, a button
 * asks for confirmation. The second half was not aimed at that, and must not reach it.
 */
function guardDoubleClicks(): void {
  let first: { control: Element; label: string | null } | undefined;
  const guard = (event: MouseEvent) => {
    const target = event.target as Element;
    const control = target.closest("button, a, label") ?? target;
    const label = control.matches("button") ? labelOf(control) : null;
    if (event.detail <= 1) first = { control, label };
    if (control !== first?.control || label !== first.label) swallow(event);
  };
  for (const type of ["mousedown", "click"] as const) addEventListener(type, guard, { capture: true });
}

interface Place {
  button: Element;
  box: DOMRect;
  /** Without its digits, since a count may change under a button that still does the same. */
  label: string;
}

/**
 * Other players and the peer change the page too: a row goes and the next slides up, or Leave gives way to Remove. A
 * button that has taken the place of another takes no press until the player has had time to see it.
 */
function guardAgainstShifts(root: HTMLElement): void {
  const resting = new Map<Element, number>();
  let [places, pressedAt] = [placesIn(root), -Infinity];
  let vacated: (Place & { at: number })[] = [];

  const rest = (button: Element) => {
    const wake = () => {
      resting.delete(button);
      if (button.getAttribute("data-resting") === "marked") button.ariaDisabled = null;
      button.removeAttribute("data-resting");
    };
    clearTimeout(resting.get(button));
    resting.set(button, window.setTimeout(wake, REACTION_MS));
    if (button.hasAttribute("data-resting")) return;
    // One that sets this mark by itself is left to do so.
    const hasOwnMark = button.hasAttribute("aria-disabled");
    button.setAttribute("data-resting", hasOwnMark ? "" : "marked");
    if (!hasOwnMark) button.ariaDisabled = "true";
  };

  new MutationObserver(() => {
    const [before, now] = [places, performance.now()];
    places = placesIn(root);
    if (now - pressedAt <= RESPONSE_MS) return;
    // A place may stand empty for a moment before it is taken.
    vacated = vacated.filter(({ at }) => now - at < REACTION_MS);
    vacated.push(...changed(before, places).map((place) => ({ ...place, at: now })));
    for (const place of changed(places, before)) if (vacated.some((was) => usurps(place, was))) rest(place.button);
  }).observe(root, { subtree: true, childList: true, characterData: true, attributeFilter: ["aria-label", "open"] });

  for (const type of ["scroll", "resize", "toggle"]) addEventListener(type, () => (places = placesIn(root)), true);
  addEventListener("keydown", () => (pressedAt = performance.now()), true);
  const guard = (event: MouseEvent) => {
    if (resting.has((event.target as Element).closest("button")!)) swallow(event);
    else pressedAt = performance.now();
  };
  addEventListener("click", guard, true);
}

function placesIn(root: HTMLElement): Map<Element, Place> {
  const place = (button: Element) => ({
    button,
    box: button.getBoundingClientRect(),
    label: (labelOf(button) ?? "").replace(/\d/g, "").trim(),
  });
  return new Map([...root.querySelectorAll("button")].map((button) => [button, place(button)]));
}

/** Those of `these` whose buttons are elsewhere among the `others`, or say something else, or are not there. */
function changed(these: Map<Element, Place>, others: Map<Element, Place>): Place[] {
  return [...these.values()].filter(({ button, box, label }) => {
    const other = others.get(button);
    return other?.label !== label || other.box.x !== box.x || other.box.y !== box.y;
  });
}

function usurps(place: Place, was: Place): boolean {
  return (place.button !== was.button || place.label !== was.label) && overlap(place.box, was.box);
}

/** By more than the few pixels that a button moves while its window opens. */
function overlap(a: DOMRect, b: DOMRect): boolean {
  const across = Math.min(a.right, b.right) - Math.max(a.left, b.left);
  const down = Math.min(a.bottom, b.bottom) - Math.max(a.top, b.top);
  return across > Math.min(a.width, b.width) / 5 && down > Math.min(a.height, b.height) / 5;
}
