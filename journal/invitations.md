# Personal invitations

## The problem

An invite was the world's secret. It could not be limited or withdrawn, nobody knew who had brought whom, and nobody could be expelled. One guest with unaltered
code took the majority of all 17 cells of five friends. And the work that a key is said to cost was checked in the overlay, but not at the handshake, nor for avatars.

Four wants pull against each other: an invite short enough to paste, that works while its maker is offline, whose uses are counted, and whose result any peer can check without asking anybody.

## What an invite holds

Only the last was built.

| option | why not |
| --- | --- |
| The maker's whole chain, and a private key for the invite | 192 bytes for each generation, so 2,900 characters at a depth of ten. And its holder can sign for any number of keys on any date, so limits bind only unaltered code. |
| The same, with a countersignature by whoever asked the cell | That peer's own chain must then be checked too, in every link, and the first false guest can countersign the rest. |
| No chains: ask a cell about each stranger | A lookup and two witnesses on the path of every first contact, and a frozen cell would shut out peers that had long been admitted. |
| **Half of the invite's key in the text, and half in a cell** | Chosen. A signature by that key then *shows* that the cell counted a use, so no third party needs a clock, a count or a list of withdrawals. |

The cell is the maker's home, so one question lists a player's invites, and the tree can be walked while everybody in it is offline.

The text lost the inviter's key, which was also its first contact, and gained a 12-byte code and a 16-byte hash of the founder's key. With the world's other new fields that came to
230 characters in base 32, against 217 before. In base 58 it is about 197. Each further contact adds 55, and an invite names up to six.

The world's secret is still in it, since a newcomer must find peers and pass the handshake's first check. It no longer admits anybody.

## Where a lineage is shown

The first plan was to put it in the TLS certificate. A server's flight has about 600 bytes to spare, which is three generations, and a tree of 40,000 grown at random is ten deep on average.
A crowd's coordinator would have sent 900 copies. And an expelled voter must stay connected until it is replaced, so the decision has to be made for each message anyway.

So the handshake gains one hash, for the key's work, and no byte. A lineage goes once, just ahead of the first message that needs it. A lookup needs none, and nor does a coordinator's answer, since
witnesses vouch for that. A receiver that lacks one holds the message and asks. Verified links are shared, so each is checked once however many chains pass through it.

## What it costs

Simulated, on the model of QUIC, before (495688d) and after (77261cb). `evening` at 200 peers with ten-minute sessions, for two minutes, on seeds 1, 2 and 3:

| | before | after |
| --- | --- | --- |
| `seen_ms` p99 | 187, 183, 182 | 191, 184, 178 |
| `cross_ms` p50 | 365, 342, 351 | 364, 347, 352 |
| `join_ms` p50 | 910, 864, 840 | 1104, 1084, 962 |
| `failover_ms` p50, of 8 to 25 each | 1088, 1048, 1044 | 1264, 1096, 1108 |
| `uplink_share` mean, in % | 10.10, 14.13, 10.78 | 10.19, 14.29, 10.90 |

A join waits for one more commit. **Failovers were slower on all three seeds, and we do not know why.** The samples are small. A crowd of 250 among 300, on hosts of 2 Mbit/s, had a p99 of 212 ms before and 216 after.

These lineages are two to five deep. Deeper trees, a crowd of 900 and processor time on real processes have **not** been measured.

In the stories, all of 100 peers knew of an expulsion after 0.25 s, and every group was whole again, with cells of 100 KB, after 2 s. Peers that had been offline or cut off knew 0.4 s after they were back.
Cells whose nine voters had all been expelled passed to five friends in 7 s, with everything that had been saved.

## Wrong guesses

- **That the cell should sign.** At first the newcomer sent the code, and the coordinator put the halves together. Then any coordinator, expelled later, could have come back under any invite that it had served.
  Now the newcomer only proves that it has the code. That also did away with waiting to know the cell's voters before applying.
- **That every invite can wait for its cell.** A friend needs an invite for its addresses just when the world is frozen, and a player whose home is frozen for good could never have invited.
  An old story, of newcomers and a frozen parent, showed it. Hence the long invite, which has no limits since it could not enforce them.
- **That an expelled coordinator hands over.** One that merely ignored the news kept its cells for good. Its followers now ignore it in turn, but in spells: a majority that is up may be unable to vote until it has heard the old coordinator.
- **That "no such invite" can be said at once.** A coordinator that had just been elected had yet to apply the permit, and turned a good invite away. That answer now costs an entry, like any fresh read.
- **That the founder's key could be folded into the secret,** to save 16 bytes. That moved every cell's key, and so changed the placement in every seeded test.

## Left open

- A guest of a shared invite knows both halves, so with altered code it can return as its own sibling until the whole branch is expelled. An expulsion that listed the guests who stay would close that, but needs the cell to answer.
- A lineage is kept in the log, not beside the key. A peer that loses its log while its inviter's home is frozen needs another invite.
- The swarm admits its newcomers through the cell, by long invites. It expels nobody, since the judge does not know of expulsions.
