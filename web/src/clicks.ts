/**
 * The first half of a double click often changes what is under the pointer: a window closes, a list moves up, a button
 * asks for confirmation. The second half was not aimed at that, and must not reach it.
 */

export function guardDoubleClicks(): void {
  let first: { control: Element; label: string | null } | undefined;
  const guard = (event: MouseEvent) => {
    const target = event.target as Element;
    const control = target.closest("button, a, label") ?? target;
    const label = control.matches("button") ? (control.ariaLabel ?? control.textContent) : null;
    if (event.detail <= 1) first = { control, label };
    if (control === first?.control && label === first.label) return;
    event.preventDefault();
    event.stopPropagation();
  };
  for (const type of ["mousedown", "click"] as const) addEventListener(type, guard, { capture: true });
}
