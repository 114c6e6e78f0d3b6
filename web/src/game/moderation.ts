/** Who runs the world, and whom the player has muted. The peer keeps both, so the command line agrees. */

import type { BanList, Client, Moderation as Change, PeerId } from "@driftmoor/client";

/** With 100,000 bans a list takes the peer tens of milliseconds, so a long one is asked for less often. */
const [ASK_EVERY_MS, WHILE_LONG_MS, LONG_LIST] = [2000, 15_000, 5000];

export class Moderation {
  list: BanList | null = null;
  private muted = new Set<PeerId | null>();

  constructor(
    private readonly client: Client,
    private readonly changed: () => void,
  ) {
    this.keepAsking();
  }

  /** The command line or another tab may change it. */
  private keepAsking(): void {
    this.refresh();
    setTimeout(() => this.keepAsking(), this.list && this.list.count > LONG_LIST ? WHILE_LONG_MS : ASK_EVERY_MS);
  }

  refresh(): void {
    if (this.client.connected) this.change(null).catch(() => {});
  }

  async change(change: Change | null): Promise<void> {
    this.list = await this.client.moderate(change);
    this.muted = new Set(this.list.muted);
    this.changed();
  }

  /** Whether their words are to be shown. */
  hears = ({ player }: { player: PeerId | null }): boolean => !this.muted.has(player);
}
