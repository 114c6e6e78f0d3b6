# The journal

Why things are as they are, with the numbers and the wrong guesses.

## Decisions and measurements

- [Backups: making one world of copies of different ages](backups.md)
- [The baseline: `f0119a7`](baseline.md)
- [Bugs](bugs.md)
- [Fault tests that were changed](changed-tests.md)
- [The checker: strict with evidence, silent without](checker.md)
- [A crowd among strangers](crowd-among-strangers.md)
- [When a crowd loses its coordinator](crowd-failover.md)
- [Crowds: 900 players on hosts with 2 Mbit/s](crowds.md)
- [Noticing replicas that differ](divergence.md)
- [Durability: how often does a cell freeze?](durability.md)
- [Duties follow the line](duties.md)
- [Beside etcd](etcd.md)
- [Finding a world whose addresses have all changed](finding-a-world.md)
- [Fuzzing](fuzzing.md)
- [Rules that are cheap to broadcast and hard to break by accident](game-rules.md)
- [Coordinators that are alive and useless](gray-failures.md)
- [Group size and reconfiguration: nine voters, shed first](group-size.md)
- [Handovers that went wrong](handovers.md)
- [A reason to come back tomorrow](homesteads.md)
- [One program for three systems, and no terminal](installing.md)
- [Personal invitations](invitations.md)
- [The transport and the log: what we took, and what we wrote](libraries.md)
- [The owner's limits](limits.md)
- [The live lab: home links, slow disks and bad clocks, without root](live-lab.md)
- [Lost packets: say it twice](lost-packets.md)
- [A game of many evenings, on the same small events](many-evenings.md)
- [Memory](memory.md)
- [Model checking: transfers, and restarts while a group changes](model-checking.md)
- [One network layer](network-layer.md)
- [The night: ten times the cells on each peer](night.md)
- [Noticing a death: heartbeats, or a slow probe and an alarm](noticing-a-death.md)
- [The overlay: Kademlia when every question costs a handshake](overlay.md)
- [Pacing: copying cells without stalling the game](pacing.md)
- [What a peer costs, and why starving it made it cost more](peer-cost.md)
- [Placement: who hosts a cell](placement.md)
- [A platform that does not know the game](platform-and-game.md)
- [Power loss on real machines](power-loss.md)
- [The `raft` crate stays, behind one module](raft-crate.md)
- [Restarts: a disk cannot show that it is not an old backup](restarts.md)
- [Restored folders: a lone voter has nobody to ask](restored-folders.md)
- [Getting back in when everybody whom you met is away](returning-peers.md)
- [Whose votes count while a roster changes](roster-ahead.md)
- [Home routers: calling a peer that lets no stranger in](routers.md)
- [Somebody else's upload, in the lab](shared-lines.md)
- [The simulator](simulator.md)
- [Spread: peers that fail together](spread.md)
- [Why players stalled in ordinary homes](stalls.md)
- [Knowing who speaks for a cell](strangers.md)
- [Suspects that are no bugs](suspects.md)
- [The swarm: routers, crowds, and what a lost cell excuses](swarm.md)
- [Thawing a cell whose voters are never online together](thaw.md)
- [Entries to all followers, or to the quickest majority first](thrifty-replication.md)
- [Transfers: an avatar is in exactly one cell](transfers.md)
- [The real transport in the simulator](transport-in-the-simulator.md)
- [Three cases that no design can mend](unavoidable.md)
- [Upgrading a world while it runs: a design](upgrades.md)
- [Whose queue is it?](uplink.md)
- [Refusing what this program cannot serve exactly](versions.md)
- [Votes in a small world](votes.md)
- [Telling a player for whom they wait](waiting.md)
- [The game in the browser](web-client.md)
- [What the bug fixes cost](what-the-fixes-cost.md)
- [Who coordinates](who-coordinates.md)

## Bugs

Up to 68 they are numbered as the review at `ac880b5` found them. Earlier ones are in [bugs.md](bugs.md), and those that are open in the README's [known issues](../README.md#known-issues).

- 1: [Two requests shared one outcome](bug-01-shared-ids.md)
- 2: [The original of a moved folder forked every cell](bug-02-original-of-a-moved-folder.md)
- 3: [Two old folders vouched for each other](bug-03-old-folders-vouch-for-each-other.md)
- 4: [Cells were born with one voter among twelve peers](bug-04-born-with-one-voter.md)
- 5: [A confirmed letter arrived twice, or never](bug-05-letters.md)
- 6: [A worse backup replaced a whole one](bug-06-worse-backup.md)
- 7: [One voyage to a new cell emptied a whole island](bug-07-newborn-cell-empties-an-island.md)
- 8: [The copies missed letters](bug-08-copies-miss-letters.md)
- 9: [A restored lone voter never took its friend's log](bug-09-restored-voter-ignores-a-learner.md)
- 10: [An expelled peer without a seat had a small world erased from every disk](bug-10-erased-on-one-word.md)
- 11: [Any player could read a frozen cell's member ids, and erase its replicas](bug-11-member-ids-in-a-snapshot.md)
- 12: [One large id ended the page for good](bug-12-large-id.md)
- 13: [One flipped bit ended a world of one or two](bug-13-damaged-log.md)
- 14: [A lone voter did not mend a chunk from a friend](bug-14-chunk-not-mended-from-a-friend.md)
- 15: [One lost chunk stopped a cell from recruiting](bug-15-lost-chunk-stops-recruiting.md)
- 16: [A vote for a seat that was gone](bug-16-promoted-without-a-replica.md)
- 17: [Goodbyes that overlapped froze cells](bug-17-goodbyes-together.md)
- 18: [Among five or fewer, one peer that could not host stopped all births and joins](bug-18-one-peer-stops-births.md)
- 19: [Three voters among fourteen](bug-19-three-voters-among-fourteen.md)
- 20: [A change that was logged as the majority went](bug-20-late-removal.md)
- 21: [All nine voters were back, and the cell waited for a custodian that had gone](bug-21-waiting-for-a-custodian.md)
- 22: [A thawed cell froze for good, since half of its founders were never woken](bug-22-founders-never-woken.md)
- 23: [The root and the middle cell waited for each other for ever](bug-23-root-and-middle-wait-for-each-other.md)
- 24: [A voter that had promised under an old roster never asked for its release](bug-24-outdated-roster-never-asks-for-release.md)
- 25: [A successor was committed whose founders were dead](bug-25-successor-of-dead-founders.md)
- 26: [Promises were split between two custodians, and there was no thaw](bug-26-promises-split-between-custodians.md)
- 27: [The copies swamped thin uplinks](bug-27-copies-swamp-uplinks.md)
- 28: [A client that kept looking kept its player stale](bug-28-looking-keeps-stale.md)
- 29: [A key moved, and its votes stayed behind](bug-29-moved-key.md)
- 30: [An expelled peer kept the only vote](bug-30-expelled-lone-voter.md)
- 31: [`doctor` made invites](bug-31-doctor-made-invites.md)
- 32: [A burst of births left cells hosted nowhere, for ever](bug-32-birth-loses-its-seats.md)
- 33: [A majority elected for ever, behind a slow image](bug-33-slow-image.md)
- 34: [A peer's own handshakes kept a slowed line full](bug-34-handshakes-fill-a-slow-line.md)
- 35: [Two who returned together never opened their address books](bug-35-two-who-return-together.md)
- 36: [A handover to a sole voter aborted the peer](bug-36-handover.md)
- 37: [An interrupted `new` left a world without cells](bug-37-half-founded-world.md)
- 38: [A good invite was rejected, and its guest could not play until it restarted](bug-38-good-invite-rejected.md)
- 39: [One unreadable chunk blocked all reads](bug-39-unreadable-chunk-blocks-reads.md)
- 40: [After `--accept-loss` an open page waited for ever](bug-40-page-after-accept-loss.md)
- 41: [An invite named nobody who could be called](bug-41-an-invite-that-names-nobody-to-call.md)
- 42: [A withdrawn invite was enough to get seats and plant cells](bug-42-seats-without-a-lineage.md)
- 43: [A stranger had the only copy of a world marked as old](bug-43-stranger-answers-a-poll.md)
- 44: [A plain restart undid an expulsion](bug-44-restart-undoes-an-expulsion.md)
- 45: [Murals of eight bytes jammed every host with a disk limit, for good](bug-45-short-murals.md)
- 46: [Painting outran the chunk store, and every host's memory grew without end](bug-46-painting-outruns-the-disk.md)
- 47: [An action of 250 KB was replicated before it was refused](bug-47-overlong-actions.md)
- 48: [One message of a former member hung a fellow, or filled its disk](bug-48-image-from-a-former-member.md)
- 49: [A caller had a peer dial without end](bug-49-dials-for-free.md)
- 50: [The token went to whoever held the port](bug-50-token-to-whoever-holds-the-port.md)
- 51: [Expulsions of nobody filled every uplink and disk](bug-51-flood-of-expulsions.md)
- 52: [An expelled peer kept the news from a returning friend](bug-52-news-of-an-expulsion-jammed.md)
- 53: [A key that was admitted twice escaped `expel`](bug-53-key-admitted-twice.md)
- 54: [The wall clock was read only at the start](bug-54-wall-clock-read-once.md)
- 55: [Idle connections used up the peer's file descriptors](bug-55-idle-connections.md)
- 56: [`doctor` passed dead worlds, and `status` asked for the wrong friends](bug-56-status-and-doctor.md)
- 57: [`look` went backward after a crash](bug-57-look-after-a-crash.md)
- 58: [`peek` went backward](bug-58-peek-backward.md)
- 59: [A paused peer left its clients unmarked](bug-59-paused-peer.md)
- 60: [A goodbye unmarked a stale view](bug-60-goodbye-unmarks.md)
- 61: [Resuming from its own departure kept the old satchel](bug-61-resume-after-a-journey.md)
- 62: [`act` judged by a stale view](bug-62-act-by-a-stale-view.md)
- 63: [The launcher took a pasted key, and played with another](bug-63-launcher-ignores-the-key.md)
- 64: [A longer route counted as a full uplink for good](bug-64-longer-route.md)
- 65: [A player who left over a bay came back in the open sky](bug-65-a-return-over-a-bay.md)
- 66: [The fuzzer dropped every `act` and `post`, and reached no birth or thaw](bug-66-fuzzer-played-no-action.md)
- 67: [The swarm excused cells that the peers themselves had ruined](bug-67-the-swarm-excused-too-much.md)
- 68: [Tests that had been weakened, and tests that passed by the draw](bug-68-weak-and-lucky-tests.md)
- 69: [Sixty-four births that waited for their founders stopped a parent](bug-69-waiting-births-stop-a-parent.md)
- 70: [`backup` replaced a symbolic link](bug-70-backup-replaces-a-link.md)
- 71: [A thaw's log counted as deposited with one holder](bug-71-log-deposited-with-one-holder.md)
- 72: [A thaw whose best log was lost had no fallback](bug-72-no-fallback-for-a-lost-log.md)
- 73: [A thaw's founders skipped the limits on homes and branches](bug-73-founders-skip-placement.md)
- 74: [A thaw counted one voter as often as a log named it](bug-74-one-voter-counted-twice.md)
- 75: [An action that a crossing overtook was done on the next island](bug-75-action-on-the-next-island.md)
- 76: [A subscriber that resumed was told only `stale`](bug-76-resume-hides-the-reason.md)
- 77: [`letters` never said that it was stale](bug-77-letters-unmarked.md)
- 78: [A transfer number that was given out again destroyed the avatar](bug-78-reused-transfer-numbers.md)
- 79: [Just as one voter became two, the second could confirm a disk that lacked a saved action](bug-79-one-voter-becomes-two.md)
- 80: [A key or profile that was one byte short was "beyond repair"](bug-80-small-file-of-the-wrong-length.md)
- 81: [Players' bytes lay in every voter's log as they were written](bug-81-unmasked-logs.md)
- 82: [A replica of another history was overwritten if it was over 32 elections behind](bug-82-forks-from-long-ago.md)
- 83: [`abandon` erased tiles and ripe crops](bug-83-abandon-erased-crops.md)
- 84: [The launcher never showed what a refounding lost](bug-84-launcher-hid-losses.md)
- 85: [Another user could win the launcher's ticket](bug-85-launchers-ticket.md)
- 86: [A founder who ran `join` stopped counting as one](bug-86-founder-who-joins.md)
- 87: [A page that is loaded from whoever holds the port can read the token (open)](bug-87-page-from-whoever-holds-the-port.md)
- 88: [A narrow path never connected through a forwarder](bug-88-narrow-path.md)
- 89: [A lone peer kept the address that it started with](bug-89-started-before-its-network.md)
- 90: [At `--max-disk`, everybody waited behind a writing that most hosts ignored](bug-90-bystander-at-full-hosts.md)
- 91: [A relay could make its child keep 256 batches of 16 MB](bug-91-unsigned-batches.md)
- 92: [A caller could set a peer's idea of its own address](bug-92-own-address-from-a-caller.md)
- 93: [The senders that a forwarder made up were not all charged to it](bug-93-a-forwarders-senders.md)
- 94: [A lone voter began a second history, though a friend had the entry that it lacked](bug-94-last-write-of-a-lone-voter.md)
- 95: [A handover kept a demotion from being undone](bug-95-handover-before-an-undo.md)
- 96: [A current disk was marked as old, and its cells waited for their owner](bug-96-false-outdated.md)
- 97: [An old disk never asked the voters who were waiting for it](bug-97-old-disk-and-rebooted-successors.md)
- 98: [A removed learner kept its old replica, and so could never be recruited again](bug-98-removed-learner-follows-a-stranger.md)
- 99: [The original of a moved folder still forked the world, with the friend online](bug-99-original-that-did-not-vote-alone.md)
- 100: [A folder that never saved anything locked the only voter out](bug-100-a-life-that-came-to-nothing.md)
- 101: [After one goodbye, every later backup was refused](bug-101-sound-backups-refused.md)
- 102: [`new --from` preferred a history that had been given up](bug-102-a-given-up-history-wins.md)
- 103: [The only voter's goodbye was cut short among far friends](bug-103-a-far-goodbye.md)
- 104: [`doctor` blamed the firewall when the only guest had said goodbye](bug-104-doctor-blames-the-firewall.md)
- 105: [A vote was taken and given back for ever](bug-105-a-vote-that-flaps.md)
- 106: [`backup` overwrote the only sound copy of a page](bug-106-backup-drops-a-page.md)
- 107: [The originals of a pair asked nobody after a reboot](bug-107-two-rebooted-originals.md)
- 108: [A peer coordinated a cell, and could not find it](bug-108-own-cell-not-found.md)
- 109: [A folder from before its peer's present seat froze a world of one or two](bug-109-folder-from-an-earlier-seat.md)
- 110: [A slow `backup` replaced a newer one](bug-110-slow-backup.md)
- 111: [Just after a start, absent learners kept a friend from a seat](bug-111-absent-learners.md)
- 112: [Under `--max-disk`, a damaged log still froze a world of two](bug-112-damage-under-a-disk-limit.md)
- 113: [One `forget` was applied twice, and erased a later letter](bug-113-forget-twice.md)
- 114: [The retry of an unknown action was done on the next island](bug-114-retry-on-the-next-island.md)
- 115: [An election passed for an accepted loss, and a mailbox went backward](bug-115-election-passes-for-a-loss.md)
- 116: [A subscriber's `peek` went backward across a crash](bug-116-subscribers-peek.md)
- 117: [A `peek` was older than the `audit` before it](bug-117-peek-after-audit.md)
- 118: [`act letter` did not know a friend whose letter had just been confirmed](bug-118-letter-by-a-stale-mailbox.md)
- 119: [After `--accept-loss` a friend could not read its letters](bug-119-no-letters-after-a-loss.md)
- 120: [A client was resumed from a lost history into the new one](bug-120-resumed-into-another-history.md)
- 121: [A stale view took back the news of an expulsion](bug-121-stale-view-hides-an-expulsion.md)
- 122: [After one high id, an outage locked a running client out](bug-122-high-id-after-a-restart.md)
- 123: [A seat that was taken back forgot a lost chunk](bug-123-lost-chunk-forgotten.md)
- 124: [The middle cell was never thawed if it froze soon after an outage of the root](bug-124-middle-cell-never-thawed.md)
- 125: [A thaw could outlive its outage for good](bug-125-thaw-outlived-its-outage.md)
- 126: [A recruit that came first and alone to a frozen cell was not heard](bug-126-first-voter-not-heard.md)
- 127: [A new island did not age while its hosts were away](bug-127-new-island-loses-the-night.md)
- 128: [One pause slowed the next failover](bug-128-a-pause-slows-the-next-failover.md)
- 129: [One writing froze a pair for good, if one of it was at its `--max-disk`](bug-129-writing-freezes-a-full-pair.md)
- 130: [A new invite was saved too late, or too early](bug-130-new-invite-saved-at-the-wrong-time.md)
- 131: [`backup` would replace a device](bug-131-backup-replaces-a-device.md)
- 132: [One lost sector took every copy of the profile, or of the key](bug-132-one-sector-takes-the-key.md)
- 133: [The page showed an old mailbox as if it were current](bug-133-mailbox-has-no-stale-mark.md)
- 134: [Two backups with one process id shared a draft](bug-134-backups-share-a-draft.md)
- 135: [A history that was given up outdated the folder that went on](bug-135-given-up-history-outdates.md)
- 136: [A second loss from one backup could begin an earlier era than the first](bug-136-second-loss-draws-an-earlier-era.md)
- 137: [An original folder with an earlier seat froze a pair whose other voter it had never met](bug-137-original-with-an-earlier-seat.md)
- 138: [Friends who came back got their seats one every ten seconds](bug-138-one-outsider-a-round.md)
- 139: [An append with an impossible index overflowed a counter](bug-139-unsound-append.md)
