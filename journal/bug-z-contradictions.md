# Where the manual contradicted itself or the program

A reader (a model) listed 24 pairs of statements that disagree, and a tester (a model) ran the manual against the program.
Where a user would rely on a sentence, the code is to keep it. Where it only misdescribes, the sentence is mended.

## The pairs

These were settled by reading. None changed the code.

| pair | about | verdict |
| --- | --- | --- |
| Z1 | A log is erased only on certificates | True of a log in use. A sleeping one also goes after three days' word of a large group, which only altered peers give falsely. RECOVERY.md has the rule, and the rest link to it. That three keys can abuse it is not mended. |
| Z2 | No listed fault makes an answer wrong | GUARANTEES.md now links to its own two exceptions. [No design closes them whole](unavoidable.md), and the rest are the open K5, K6 and K13. |
| Z3 | When promise 4 yields | In two cases by design. A known copy is no part of a majority. Any other wait is an open bug in KNOWN-ISSUES.md, and no exception. |
| Z4 | A known copy | It opens if other voters confirm it. PROTOCOL.md now links to RECOVERY.md. |
| Z5 | Who votes | A branch's votes may be withheld in a small world too, which RECOVERY.md now says. The README's nine are copies. |
| Z6 | An expulsion cannot be undone | Not by its signer. INVITATIONS.md now links to the recovery key and to the bound. |
| Z7 | What a successor keeps | `refound` keeps expulsions and `new --from` does not, as INVITATIONS.md now says. |
| Z8 | A lost founder's key | The recovery key replaces it, which PATCHES.md had left out. "No peer is special" was about faults, and now says so. |
| Z9 | What a liar cannot do | SECURITY.md is right, and the changelog now refers to its exceptions, which are known issues. That two cannot use up epochs promises nothing else about two. |
| Z10 | Which actions are signed | All. DEFENCES.md was outdated, and now links to SECURITY.md. |
| Z11 | Open actions | A player's peer allows 30, and a coordinator 40 from an altered one. OVERLOAD.md alone has the number, and no longer reads as 60. |
| Z12 | Whom a ban takes | Also all whom the key invited. The changelog is mended. |
| Z13 | Who can read | Any player, and mailboxes too. GAME.md and MODERATION.md are mended. Neither promised secrecy. |
| Z14 | Hosts that return one at a time | No contradiction: the README sums up the section that it links to. |
| Z15 | Committed uses, and withdrawal | DEFENCES.md described only listed guests of short invites. It now names public links and long invites. |
| Z16 | `peek` at an unentered cell | It fails for one that is not founded. PROTOCOL.md is mended. |
| Z17 | "Frozen" and "saved" | The overview takes eight silent seconds for a lost majority, and its page now says so. `posted` is about one mailbox, and the game waits for two such answers. |
| Z18 | Versions | PROTOCOL.md leaves the number to `hello`. 0.1.0 is the first release with a number, and SECURITY.md no longer calls another the first. |
| Z19 | Trust, and public links | Both hold: a public world is at its guests' mercy. PUBLIC-WORLD.md now says so first. |
| Z20 | A replaced founder's powers | The help overstated it. A long invite is only a signature, which nobody can keep its key from making. MODERATION.md has the detail. |
| Z21 | `--name` | It counts only at birth, and an avatar can be renamed. The help is mended. |
| Z22 | What a backup and an invite need | The help of both is mended. |
| Z23 | "The most" of disk and upload | The help is right: `store/src/quota.rs` is a wall, and `link/tests/stories/pace.rs` holds the upload to its limit under a flood. RECOVERY.md spoke of a peer near its limit, and DEFENCES.md of one with none. Both now say so. |
| Z24 | Waiting is "always safe" | Not with [two old disks](unavoidable.md#two-old-disks-that-seem-to-have-rebooted), and the help now says so. |

## What the tester found

**Mended in the code,** with the tests of `crates/node/tests/processes/manual.rs`:

- `key import` took a key for a file's name, and printed the secret in its error. It now says what it wants, and BACKUPS.md names a file.
- `act --json` printed no JSON if it sent nothing. It now prints the refusal `not_in_play`, and the cause on standard error.
- A `report` with `--help` among its words exited 0 and sent nothing. It now exits 2.

See also [497](bug-497-rivals-follow-each-other.md), [499](bug-499-chosen-port-given-up.md) and [500](bug-500-refused-settings-drop-the-address.md).

**Mended in the text:** the names in the tree of invites, what `config.toml` takes, a deputy's `patch`, when `key export` is refused and what it advises, `draw_key`'s answer, letters on probation,
and how far `act letter` looks for a namesake.

`audit`, and so `driftmoor read`, founds a cell that does not exist. It stays so, and PROTOCOL.md says it: its answer must be a majority's, a newborn cell shows the same as any other that nobody has entered, and the stories of births rest on it.
`act say --help` still exits 2, since 0 would mean that something was saved.
