/** The browser's storage, which may be blocked or full. Then a text lasts only as long as the page. */

class Texts {
  private readonly inMemory = new Map<string, string>();

  /** Where storage is blocked, even naming it throws. */
  constructor(private readonly storage: () => Storage) {}

  /** Whether a reload would lose any. */
  get isLost(): boolean {
    return this.inMemory.size > 0;
  }

  get(name: string): string | null {
    try {
      return this.inMemory.get(name) ?? this.storage().getItem(name);
    } catch {
      return null;
    }
  }

  set(name: string, text: string): void {
    try {
      this.storage().setItem(name, text);
      this.inMemory.delete(name);
    } catch {
      this.inMemory.set(name, text);
    }
  }
}

export const inBrowser = new Texts(() => localStorage);
export const inTab = new Texts(() => sessionStorage);
