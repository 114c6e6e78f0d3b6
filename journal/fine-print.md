# Rules too narrow for the manual

[The manual](manual.md) states rules, and leaves fields to the types' docs, options to `--help` and constants to their modules. These corners held at `9b006db6`, and are in none of those places as a whole. Few will meet them, and the command's own message mostly explains them.

## Connecting

- A peer remembers up to 256 addresses and eight host names. An invite has up to six addresses, two host names and three doors. A search is repeated at gaps of up to a minute.
- A caller tries its own address family first, and both after 300 ms. Each caller is answered from the address that it called.
- A founder and an always-on peer ask the router for a port from the start, and others once they are found to be hidden. The mapping is renewed each minute.
- Three peers of a world keep its record in the DHT, as does any peer that is alone. To meet through it, a peer behind a symmetric router opens 256 ports, and the friend guesses up to 1,024.
- A peer on a narrow path tries large packets again each minute.
- A peer without UDP calls a door after a second, through `HTTPS_PROXY`, `HTTP_PROXY` or `ALL_PROXY`. It turns to the next after 2.5 s of silence, passes over one that has not answered in 1.2 s, and is back on UDP within about three seconds of its return.

## Doors

| what | limit |
| --- | --- |
| A peer without UDP | 2,000 datagrams a second. One that the door's peer does not answer is dropped after 10 to 20 s. |
| Connections | Two for each visitor and 2,048 more; 256 from one address. An IPv6 address counts by its first 56 bits. |
| HTTP | 16 KB and 10 s for a request's head; 120 s for a connection. |
| A visitor's messages | 256 KiB each; 50 and 64 KB a second, after a burst of four seconds' worth. Beyond that it is read more slowly. |
| A visitor that does not read, or says nothing | Dropped at 4 MiB of unread replies, or after 30 s. |

The door runs a peer without a disk for each visitor, which takes a UDP port. Where those are closed, calls go through the door's own. A door sends its visitors on when it has lost the other peers for 3 s, or is too old for the world's rules.
The page is cached, so it loads while its first door is down. A certificate is kept in `door-certificate.json`, and renewed halfway through its life. Peers in other homes make no use of a `--door home`.

## Invites and rulings

- `withdraw` and `invite` with limits give up on a silent home cell after twelve seconds, and a long invite is given after four. A long invite's withdrawal takes effect only once the cell answers. In the API, `withdraw` fails for one that is not recorded yet, and `withdraw_long` takes its text.
- A peer that has lost its log gets its lineage back with the same invite. An unlisted guest of a public link that has closed needs another. Such guests start beside a nearby player on a quiet island, and are expelled by their whole key, with `--link`.
- `expel` takes all of a key's places below the signer, or below `--of`, and the page takes one. An only guest's whole invite is expelled, with any further key that it signs. An expelled voter is removed once three other voters are up, or one in a small world.
- A forecast asks up to 64 keys, for 2 s each. It is incomplete if the tree takes over 10 s or has over 1,000 players.
- A ban ends by each peer's own clock, and names a key by 16 digits. Cell 0 keeps the latest 490 whole keys, and over a hundred expulsions. 100,000 bans take 2 MB.
- `dismiss` fetches that moderator's rulings and signs them anew, which may take minutes.
- Newcomers for whom the inbox has no room ask again every 15 minutes, and can be approved by their whole keys.
- An erased name becomes `Drifter` and four digits, and with `--cell` a homestead's title goes too.
- A table of providers can be made of any RIB dump: `bgpdump -m bview.gz | awk -F'|' '{ n = split($7, path, " "); print $6, path[n] }' | grep -v '{' | sort -u`. Each block goes to whoever announces most of it, and the world's identity includes the table's hash.

## Patches

- A new id has at most 12 small letters, digits or `_`. A craft that has begun keeps its time.
- A patch is also refused if it makes a building hold less, or its stages want less, than in the built-in catalog, or adds a building that both holds and makes things, unless that is a workshop which sells nothing.
- A file is refused if it would undo what somebody else has patched since you last ran `tables` or `patch`.
- A peer that is too old for an order loses its vote in a cell once three other voters there have the new rules.

## Groups and thaws

- A small world's group has up to 15 members, with those who have no vote. On the way from one voter to three there are two for a moment, and both are needed.
- A friend without a vote cannot confirm a copied folder, since it may lack the last action. `chmod`, `chown` and hard links make no copy. A peer that cannot write its rollback counter saves nothing.
- Before a custodian starts a new group it asks the peers near the cell, and calls the thaw off if a majority and one more have not promised. No promise is given while no custodian is in reach. If two custodians each get some, the later in line passes its own to the earlier.
- Above the root, the line of custodians goes on with the cell in the middle of the map. A custodian needs some voters that are not the frozen cell's. Half of an even group, with any one who has promised, needs none.
- A group of one or two keeps the certificates of 190 changes. A peer with 16 sleeping logs of one cell takes no further seat in it.
- Of two branches that share a world, the larger is held to a minority. Four members of a group stay among the 20 peers closest to its key, where lookups end.

## Backups and successors

- A damaged backup that is replaced is kept as `FILE.damaged`. A killed command leaves `FILE.NUMBER.draft`, which the next deletes. A new file keeps the earlier one's rulings and order. Erased text is left out, unless an older copy of its cell had to be used.
- `rehearse` does not try the members, bans and invites.
- `copies/` takes only what two of a cell's hosts confirm, unless just one is online, and chunks at 200 kbit/s. Under `--max-disk` it grows only while the folder is below half of the limit. If the copies have not fitted together for two minutes, the peer collects a cut.
- `refound` takes a cell that still runs as two of its hosts have it, and names a friend whose copy claims more. It gives up on a friend after 30 s of silence. "An hour of play" is an hour and 1,000 events. Mutes come from the founder's own folder, and the inbox from a folder that hosts it, or from friends if the founder is of the staff.
- `new --from` keeps no expulsions and no table of providers.
- News of a successor lists up to 5,000 avatars and letters, and is sent for 90 days. To make the losing rival win, one of its players runs `refound --anyway`.

## Letters, in the client protocol

- A mailbox has receipts for 256 letters of each friend, and answers `letter_too_old` to one that is dated among still older ones. A cell knows its last 512 nonces of posts.
- A card with any `festival` only updates its writer's name and home, and a mailbox that does not list the writer drops it. With the `festival` 1 it answers a friend's card, and is dropped only if that friend has forgotten the writer.
- Before each post a peer asks the avatar's cell whether its key has logged in elsewhere, or any host of that cell if it is frozen. If none answers, the post gets an `error`.
- Letters from before rules 19 stay until they are shown, and take none of the mailbox's room.
