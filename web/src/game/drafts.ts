/** What the player is typing, by field. It outlives its window, and words that were not saved come back to it. */

export class Drafts {
  /** The first of each is in the field. The others came back while it was being typed, and wait their turn. */
  private readonly texts = new Map<string, string[]>();

  constructor(private readonly changed: () => void) {}

  get(field: string): string {
    return this.all(field)[0] ?? "";
  }

  set(field: string, text: string): void {
    this.texts.set(field, this.all(field).toSpliced(0, 1, text));
  }

  /** Empties the field. `save` says whether it has taken the words for good. */
  async send(field: string, save: (text: string) => Promise<boolean>): Promise<void> {
    const text = this.get(field).trim();
    this.texts.set(field, this.all(field).slice(1));
    if (text && !(await save(text))) this.giveBack(field, text);
  }

  giveBack(field: string, text: string): void {
    this.texts.set(field, [...this.all(field), text].filter(Boolean));
    this.changed();
  }

  private all(field: string): string[] {
    return this.texts.get(field) ?? [];
  }
}
