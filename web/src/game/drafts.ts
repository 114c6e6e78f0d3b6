/** What the player is typing, by field. It outlives its window, and words that were not saved come back to it. */

interface Draft {
  text: string;
  /** For words that have come back: the player has sent them again, or has emptied the field. */
  onDone?: () => void;
}

export class Drafts {
  /** The first of each is in the field. The others came back while it was being typed, and wait their turn. */
  private readonly texts = new Map<string, Draft[]>();

  constructor(private readonly changed: () => void) {}

  get(field: string): string {
    return this.all(field)[0]?.text ?? "";
  }

  get hasWords(): boolean {
    return [...this.texts.values()].flat().some(({ text }) => text.trim());
  }

  set(field: string, text: string): void {
    const [draft, ...others] = this.all(field);
    this.texts.set(field, [{ ...draft, text }, ...others]);
    if (!text) draft?.onDone?.();
  }

  /** Empties the field. `save` says whether it has taken the words for good. */
  async send(field: string, save: (text: string) => Promise<boolean>): Promise<void> {
    const [text, [draft, ...others]] = [this.get(field).trim(), this.all(field)];
    this.texts.set(field, others);
    if (text && !(await save(text))) this.giveBack(field, text, draft?.onDone);
    else draft?.onDone?.();
  }

  giveBack(field: string, text: string, onDone?: () => void): void {
    const all = [...this.all(field), { text, onDone }].filter((draft) => draft.text);
    this.texts.set(field, all);
    this.changed();
  }

  /** For words that came back, and have been dealt with elsewhere. They stay if the player has changed them. */
  takeBack(field: string, text: string, onDone: () => void): void {
    const others = this.all(field).filter((draft) => draft.onDone !== onDone || draft.text !== text);
    this.texts.set(field, others);
  }

  private all(field: string): Draft[] {
    return this.texts.get(field) ?? [];
  }
}
