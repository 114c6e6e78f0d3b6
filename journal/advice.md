# Advice that fits its reader

**The problem.** Trying the first hour as a newcomer ended in advice that was false, or that could not be followed. Blocked UDP, no network and an inviter who was offline all read "report a bug", beside a green "Online".
The launcher showed the words of the commands that it runs, with their flags. Printed commands broke at a space in the path.

## Two readers

| option | for | against |
| --- | --- | --- |
| The page replaces commands by buttons in the text | It did so for one phrase already. | Each rewording silently undoes it. |
| Every sentence names both ways | No code. | Twice as long, and a terminal's half still lacks the folder. Only the game's page does this, since it cannot know who started the peer. |
| **A `Reader` words each step** | One place knows quoting, the folder and the labels. A test checks that the page has each label. | One more argument to pass. |

The launcher tells its children by their environment. It also got the three settings that advice asked for and it lacked. One was a true dead end: a remembered port that another program had taken.
Quoting was not enough for a terminal. The sheet broke commands over lines, and `driftmoor run` without `--dir` starts another world.

## Silence

A peer that hears nothing cannot tell why, so it only says `isolated`. Its machine can add a little: whether any interface is up, and whether the DHT answers, which is the only other UDP that it sends.
With the DHT off, blocked UDP and an absent friend look the same, and the advice names both. We did not add a probe to a public server, which `--dht off` promises not to contact.

## What else was false

| it said | but |
| --- | --- |
| Slow disk: move the folder | A lone voter's moved folder never goes on as the same world. |
| Writing fails: make room | Also for a folder of another user, or a read-only disk. |
| The key is gone: restore it from a backup | A backup has no key. |
| Only this machine can reach you: change `--listen` | Also with no network, where that changes nothing. |
| None is online, or Bo must come | Also when one's own cable was out. |
| The uplink is slow: pause other uploads | Also when it was `--max-upload`, or the friends were far away. |
| The clock puts nothing at risk | Invites expire by it, and the DHT's record goes by the date. |
| No cell: join with an invite | To one who had just done so. |

## Moving an avatar

Two peers with one key never talk, so a lone founder's key cannot fetch her world by an invite. Giving each machine its own peer id would mend that, at the price of the rule that a player and their peer have one key,
which every lineage and configuration rests on. So the dialog takes her world along in a backup. Beside a friend, it now says the goodbye itself before it shows the key, where asking for one could be skipped.

## Pasting

Only the checksum can tell an invite's next line from the next word, so each word's end is tried, within a budget, since base 58 is quadratic. Invites stay case-sensitive, for the same base.
`2 MB/s` and `1,500 MB` are refused: each has two readings, a factor of 8 or 1,000 apart. Of 45 generated variants of a key, an invite and a `config.toml`, 40 gave the same result.
Two were empty, and three are no TOML (bare carriage returns, a Markdown fence, a no-break space after a key), and are refused.
