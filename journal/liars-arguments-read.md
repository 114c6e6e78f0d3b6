# The arguments about liars and successors, read again

A second reader (a model), which wrote none of them, checked each against its known issue and its test at `59ac7aa9`. It ran nothing, and the designs that it names are untried.
What an issue excuses beyond its argument is an open bug.

**Only what is left of K9 is wholly beyond any design.** Only the expected failures of K9 and K53 show a case that is. The others show what a design could mend.

| issue | verdict | what is shown | what is an open bug |
| --- | --- | --- | --- |
| [K48](bug-k48-two-histories.md) | The core holds | A fork in an odd group whose honest halves cannot hear each other. | A fork while all are in reach, as in the test. The lack of proof. Even groups, and odd sizes are a choice. A crowd's lead. |
| [K53](bug-k53-a-winner-drops-an-entry.md) | The core holds | The loss in an odd group, with every honest holder cut off. | One holder in reach, and the way out after 12 s. |
| [K54](bug-k54-false-logs.md) | Holds, for another case | A liar and an old disk can hide an entry. | All that the issue lists: invented logs and false seats. |
| [K55](bug-k55-small-groups.md) | In part | A fork among one or three, or by two liars among five. A halt among two. | Four voters, and the recruit. Invention too: actions are signed and rules deterministic, so others could replay even a lone voter's log. That is costly, not impossible. |
| [K57](bug-k57-a-coordinators-own-guests.md) | **Fails** | Only that a group with nobody else left takes the liar's guests. The liar would have that cell without them. | Any takeover while others are online. Lineages show that the keys are of one branch. |
| [K58](bug-k58-false-witnesses.md) | **Not beyond design,** as it says | No count of witnesses is enough. | All. A chain of certificates is not ruled out. Erased logs and hidden cells are not argued. |
| [K59](bug-k59-former-voters.md) | **Not beyond design,** as it says | Today's certificate cannot tell. | All. |
| [K60](bug-k60-a-coordinators-powers.md) | A small part | A needed voter halts its cell for as long as it keeps silent. Short delays. | A halt that outlasts the lie, as in the test, and every other item. |
| [K61](bug-k61-a-jumped-clock.md) | **Fails** | Its two pasts are alike only while entries and acknowledgments are unsigned. In the honest one, other voters took that date and could have signed it. | All, among five voters or more. |
| [K65](bug-k65-hearsay.md) | **Mostly fails** | A promise to stay online cannot be checked. A guest can crowd out its own branch, which behind a public link is nearly everybody. | The rest. The 4,400 keys share a branch, so room could be kept for the others. |
| [K66](bug-k66-everybody-reads.md) | A small part | A host reads what its rules read, short of computing on encrypted state. Copies cannot be recalled. | Reading without a seat, letters, reports, all addresses, and choosing one's cells by drawing keys. |
| [K67](bug-k67-the-expelled-come-back.md) | In part | A return by another open invite. Half of a group can block its replacement. | Keys that a guest signs itself, also while the home is silent. A newcomer's first minutes. |
| K108 | **Fails** | The two keys look alike only because each guest has the invite's whole key. That goes for [the earlier argument](unavoidable.md#a-new-key-or-a-fellow-guest) too. | All, but for keys that were admitted before the expulsion. |
| [K69](bug-k69-the-lasting-secret.md) | A small part | Known addresses stay known, and an invite leads to one peer. | All four items of the issue. |
| [K70](bug-k70-floods.md) | In part | A flood that fills the line or the processor. Somebody who passes packets on unchanged. | A held table, as in the test: a newcomer could prove its invite in its first packet. The unpaced answers, and the parser. |
| [K71](bug-k71-thieves-and-moderators.md) | A small part | A newcomer is misled while it has met only the thief. | That this lasts, and the four other items. |
| [K72](bug-k72-a-foreseeable-origin.md) | **Not beyond design** | Nothing helps at a fixed origin over plain HTTP, or while the lasting token is accepted. | All, since both are choices. |
| [K73](bug-k73-false-overview.md) | **Fails** | One peer's word must do for a cell that does not answer, and for that peer's own release. | A working cell shown as frozen, as in the test. Hidden cells. Ten points of a release's share, which are other peers' words. |
| [K8](bug-k08-rollbacks-and-forks.md) | In part | Checkpoints that are already stored cannot tell which item was used up. So a successor risks a double or a loss, and the double was chosen. | A craft that is still in a log, as in the test. Forks from now on, since checkpoints could record ingredients. The lost avatar's player could be given a new one. |
| [K9](bug-k09-unsaved-entries.md) | **Holds** | The folder is the same whether the entry was saved or not. Keeping it breaks no promise, since `unknown` allows both. | Nothing. |
| [421](bug-421-follow-hides-lost-letters.md) | In part | Events that conflict with the successor's own cannot be added. | His own lines and letters, as in the test, which his peer could sign again. Others' that are still signed in a log. Events that conflict with nothing. |
| [425](bug-425-follower-without-copies.md) | Only for today's folders | What was not kept cannot be brought. | A peer could keep its own player's writings. |
| [443](bug-443-follower-undoes-orders.md) | **Fails** | Only that today's rules take an order whole. | A successor could check the whole signature and take just the heir from it, if it has the same recovery key and no takeover of its own. |

## Sentences that were corrected

Those of the files above that claimed more than this table. And `SECURITY.md` said without exception that a liar cannot overwrite what was saved, jump the clock, have `saved` believed, or give a made-up key a vote.
It also said that changes of voters pass only after ten seconds and a warning. `doubted_changes` checks none while `depends_on` holds, which it does at once if too many voters seem down, and always at an unconfirmed voter.
