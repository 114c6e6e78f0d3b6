/**
 * Keeps an input's form from being sent while its text has over `bytes`, which the rules count and an input does not.
 * The text stays whole, and the browser says why.
 */
export function limitTo(input: HTMLInputElement, bytes: number): void {
  const text = input.value.trim();
  const fitting = new TextEncoder().encodeInto(text, new Uint8Array(bytes)).read;
  const over = Array.from(text.slice(fitting)).length;
  input.setCustomValidity(over ? `This is too long by ${over} ${over === 1 ? "character" : "characters"}.` : "");
  if (over && input === document.activeElement) input.reportValidity();
}
