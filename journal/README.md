# The journal

Why things are as they are, with the numbers and the wrong guesses.

## Decisions and measurements

- [A change of permissions is no copy](anchors.md)
- [Backups: making one world of copies of different ages](backups.md)
- [The baseline: `f0119a7`](baseline.md)
- [The final check of protocol 24](final-check.md), and [its timing of `evening`](final-timing.md)
- [Bugs](bugs.md), and [those that are open](open-bugs.md)
- [The manual in thirteen pages](manual.md), and [its fine print](fine-print.md)
- [The outside check counts items exactly](counting-items.md)
- [Rulings belong to one world](rulings-of-one-world.md)
- [A ruling is confirmed once the root holds it](rulings-in-the-root.md)
- [Certificates, in place of hearsay](certificates.md)
- [What the guards on the commit path cost](cost-of-the-commit-path.md)
- [One lying voter, and the lead](mandates.md)
- [Certified deliveries](certified-deliveries.md)
- [What a lying coordinator can put into its log](forged-entries.md)
- [Stories that fail when the timing shifts](stories-that-flip.md)
- [Epochs that liars used up, and what a player still believes](used-up-epochs.md)
- [`saved` is a majority's word](a-majoritys-word.md)
- [Three trips: voters answer the watchers](three-trips.md)
- [Two trips: measured, and not kept](two-trips.md)
- [Fault tests that were changed](changed-tests.md)
- [Stored worlds keep opening](stored-worlds.md)
- [The wire is cut once](the-wire-is-cut.md)
- [574: the last to quit lacked votes](bug-574-overlapping-goodbyes.md)
- [Rationing the processor in the lab](lab-cores.md)
- [The outside check of protocol 24](outside-check-of-protocol-24.md)
- [The outside check of doors, upkeep and backups](outside-check-of-doors-and-upkeep.md)
- [The outside check of where doors, backups and successors meet](outside-check-of-features-that-meet.md)
- [The checker: strict with evidence, silent without](checker.md)
- [Congestion beyond our own line: loss must make a peer send less](congestion.md)
- [What trouble makes a peer send](storms.md)
- [Work for nothing: moves, probes and repairs on busy machines](work-for-nothing.md)
- [Repairs in a storm, at night and in a launch](repairs-at-night.md)
- [A crowd among strangers](crowd-among-strangers.md)
- [When a crowd loses its coordinator](crowd-failover.md)
- [A rush on weak hosts](rush.md)
- [Strangers without a handshake](sessionless.md)
- [Signposts: a rush among strangers](signposts.md)
- [A crowd's processor, and its majority](crowd-quorum.md)
- [Overload in one cell](overload.md)
- [One controller for a cell, and one score for its coordinator](one-controller.md)
- [Who coordinates: handovers that gain something](who-coordinates.md)
- [A coordinator that alone is starved](a-starved-coordinator.md)
- [The world's figures, from any peer](overview.md)
- [Crowds: 900 players on hosts with 2 Mbit/s](crowds.md)
- [Noticing replicas that differ](divergence.md)
- [Durability: how often does a cell freeze?](durability.md)
- [Disks that take seconds to sync](slow-disks.md)
- [Duties follow the line](duties.md)
- [Beside etcd](etcd.md)
- [Failover and handover: a named standby](failover.md)
- [Finding a world whose addresses have all changed](finding-a-world.md)
- [The first rung: 2,000 peers on machines that fail](first-rung.md)
- [The second rung: 40,000 real peers](second-rung.md)
- [Hidden peers that took themselves for open](hidden-peers-that-seemed-open.md)
- [Forwarders that lie on the way](forwarders.md)
- [Doors: playing with no UDP, or with only a browser](doors.md)
- [Quick checks](quick-checks.md)
- [Fuzzing](fuzzing.md)
- [Rules that are cheap to broadcast and hard to break by accident](game-rules.md)
- [Coordinators that are alive and useless](gray-failures.md)
- [Group size and reconfiguration: nine voters, shed first](group-size.md)
- [Handovers that went wrong](handovers.md)
- [A reason to come back tomorrow](homesteads.md)
- [One program for three systems, and no terminal](installing.md)
- [Installing from source: who builds the page](installing-from-source.md)
- [Advice that fits its reader](advice.md)
- [Personal invitations](invitations.md)
- [Public links](public-links.md)
- [The door: a first join, and a wave of them](the-door.md)
- [Bans](bans.md)
- [Moderation on a public link](moderation.md)
- [Layers in `peer`, and the field's words](layers-of-the-peer.md)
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
- [The page: nothing is lost to a slip, a refusal or a frozen mailbox](page-slips.md)
- [The overlay: Kademlia when every question costs a handshake](overlay.md)
- [Pacing: copying cells without stalling the game](pacing.md)
- [What a peer costs, and why starving it made it cost more](peer-cost.md)
- [What a wake costs, and waking less often](wake-ups.md)
- [Removing whole kinds of work from a peer](a-fraction-of-the-cost.md)
- [Work that nobody waits for](unhurried-work.md)
- [Why a turn costs 200 µs, and huge pages](huge-pages.md)
- [Placement: who hosts a cell](placement.md)
- [A platform that does not know the game](platform-and-game.md)
- [Power loss on real machines](power-loss.md)
- [The `raft` crate stays, behind one module](raft-crate.md)
- [Restarts: a disk cannot show that it is not an old backup](restarts.md)
- [Several disks that go back without a trace](several-old-disks.md)
- [Restored folders: a lone voter has nobody to ask](restored-folders.md)
- [Only its own signature makes a folder outdated](outdated-folders.md)
- [Getting back in when everybody whom you met is away](returning-peers.md)
- [Whose votes count while a roster changes](roster-ahead.md)
- [Home routers: calling a peer that lets no stranger in](routers.md)
- [Punching a symmetric router](punching.md)
- [Doors in the live lab](live-doors.md)
- [Routers that do not simply grant a port](port-mapping.md)
- [Where the time goes, at full size](where-the-time-goes.md)
- [Believing a new address, a reset and a retry](path-validation.md)
- [A peer with several addresses](addresses.md)
- [A path that drops long packets](narrow-paths.md)
- [Somebody else's upload, in the lab](shared-lines.md)
- [Shorter crossings, and births that fewer wait for](shorter-crossings.md)
- [Avatars from afar: joins and sails among strangers](far-avatars.md)
- [The simulator](simulator.md)
- [Spread: peers that fail together](spread.md)
- [Why players stalled in ordinary homes](stalls.md)
- [Knowing who speaks for a cell](strangers.md)
- [A successor is one cut](successor-is-one-cut.md)
- [Backups of any size](backups-of-any-size.md)
- [Fresh sets for a successor](fresh-sets.md)
- [A successor's chunks come from the old world's folders](old-chunks.md)
- [A successor world, in place of rollback](successor-worlds.md)
- [Suspects that are no bugs](suspects.md)
- [The swarm: routers, crowds, and what a lost cell excuses](swarm.md)
- [What fresh seeds found once releases and certificates were in](fresh-seeds.md)
- [Two frozen cells, and what more fresh seeds found](more-fresh-seeds.md)
- [Three seeds that did not recover](three-seeds.md)
- [Tests that failed now and then](rare-failures.md)
- [Thawing a cell whose voters are never online together](thaw.md)
- [A large world thaws by default](thaws-by-default.md)
- [Groups near their players](nearness.md)
- [Entries to all followers, or to the quickest majority first](thrifty-replication.md)
- [Transfers: an avatar is in exactly one cell](transfers.md)
- [The real transport in the simulator](transport-in-the-simulator.md)
- [Cases that no design can mend](unavoidable.md)
- [The arguments about liars and successors, read again](liars-arguments-read.md)
- [Upgrading a world while it runs](upgrades.md)
- [Upkeep of many idle cells: bundles and credit](upkeep.md)
- [Whose queue is it?](uplink.md)
- [The verdict](verdict.md)
- [Refusing what this program cannot serve exactly](versions.md)
- [Votes in a small world](votes.md)
- [Telling a player for whom they wait](waiting.md)
- [The game in the browser](web-client.md)
- [What the bug fixes cost](what-the-fixes-cost.md)
- [Who coordinates](who-coordinates.md)
- [The floors of `node`](node-floors.md)
- [A key is not a machine, and a reconnect is no login](a-key-is-not-a-machine.md)
- [Who owns a dormant cell](dormant-cells.md)
- [Ordering backups by what they hold](ordering-backups.md)
- [A takeover brings no terms of its own](pending-takeovers.md)
- [A folder's serial](serials.md)

## Bugs

Up to 68 they are numbered as the review at `ac880b5` found them. Earlier ones are in [bugs.md](bugs.md), and those that are open in the [known issues](../docs/KNOWN-ISSUES.md).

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
- 87: [A page that is loaded from whoever holds the port can read the token](bug-87-page-from-whoever-holds-the-port.md)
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
- 140: [One old disk froze three voters who were just becoming two](bug-140-old-disk-as-three-become-two.md)
- 141: [A lone voter's damaged last write passed for a torn one](bug-141-damaged-last-write.md)
- 142: [A seat that had been vacant kept its group from ever changing](bug-142-vacant-mark-stops-repair.md)
- 143: [The page showed an island that was left as it had been before the visit](bug-143-left-island-goes-back.md)
- 144: [A resumed scene was called current before the missed events had come](bug-144-resumed-too-soon.md)
- 145: [The TypeScript `post` outlasted its patience](bug-145-post-outlasts-its-patience.md)
- 146: [A library's `look` went backward across a crash](bug-146-stale-look-of-a-subscriber.md)
- 147: [The page's open logbook never caught up](bug-147-open-logbook.md)
- 148: [Damage to a running peer's log cost all that it saved afterwards](bug-148-damage-in-a-running-log.md)
- 149: [`backup` could replace a running peer's lock](bug-149-backup-replaces-the-lock.md)
- 150: [The remembered scene had a later view than its version](bug-150-remembered-scene-is-torn.md)
- 151: [A rebooted one of two took a change that kept it from confirming the other](bug-151-pair-takes-an-uncommitted-change.md)
- 152: [`status` called a cell lost that a demoted voter could revive](bug-152-lost-though-a-change-can-be-undone.md)
- 153: [An invite named peers that were saying goodbye](bug-153-invite-names-leavers.md)
- 154: [A leaver heard that it had handed on before the last voter had written that down](bug-154-leaver-told-too-soon.md)
- 155: [Two stale hosts keep a lone voter from recruiting](bug-155-stale-hosts-outvote-a-lone-voter.md)
- 156: [A coordinator that had halted was followed for ever](bug-156-halted-coordinator.md)
- 157: [One lost write hid the rest of a log from `new --from`](bug-157-salvage-stops-at-a-seal.md)
- 158: [The TypeScript client called a first try a retry](bug-158-first-try-called-a-retry.md)
- 159: [A peer that was paused kept the seats that it had lost, for minutes](bug-159-paused-peer-keeps-its-seats.md)
- 160: [Past 200 avatars the copies kept their room, and a peer at `--max-disk` stopped saving](bug-160-copies-never-give-way.md)
- 161: [A guest could undo an expulsion that the founder had signed](bug-161-expulsion-undone.md)
- 162: [A log with one unreadable sector was neither set aside nor salvaged](bug-162-unreadable-sector.md)
- 163: [A `backup` that was held up could rename a rival's sound file](bug-163-held-backup.md)
- 164: [A guest filled a friend's memory with images](bug-164-waiting-images.md)
- 165: [An expelled peer filled a friend's disk with offers, and hung it](bug-165-offers-of-the-expelled.md)
- 166: [A caller had a peer dial without end, by naming voters](bug-166-dials-by-hints.md)
- 167: [A caller was sent permits and letters](bug-167-permit-sent-to-a-caller.md)
- 168: [An expelled peer could set a peer's idea of its own address](bug-168-expelled-sets-the-address.md)
- 169: [`act` and `letters` told an expelled player to try again](bug-169-expelled-told-to-try-again.md)
- 170: [A cell that was born in a lost end came back beside the history that went on](bug-170-cell-born-in-a-lost-end.md)
- 171: [A friend who returned with a history that was given up never played again](bug-171-friend-with-a-given-up-history.md)
- 172: [One key without a seat had every replica erased, by passing for a custodian](bug-172-founder-erased-its-old-replica.md)
- 173: [A replica that was set aside was dropped on the word of the group that replaced it](bug-173-aside-dropped-on-the-new-groups-word.md)
- 174: [Members that were out of date called off a thaw](bug-174-outdated-members-called-off-a-thaw.md)
- 175: [With many frozen cells, voters that stayed for 40 s were not counted](bug-175-many-wards-outlasted-a-visit.md)
- 176: [A peer that a liar had seated was the second word that erased a replica](bug-176-seated-peer-is-a-second-witness.md)
- 177: [A former member had a cell erased by an image and a dismissal](bug-177-erased-by-an-image.md)
- 178: [Permits and letters went to whomever a believed route named](bug-178-secrets-to-a-named-caller.md)
- 179: [An only guest came back with a new key](bug-179-only-guest-comes-back.md)
- 180: [One false claim locked a player out for five minutes](bug-180-false-route-outlasts-own-replica.md)
- 181: [Direction marks were saved in chat, and labels were not filtered](bug-181-direction-marks.md)
- 182: [An expelled peer raised the alarm of two histories](bug-182-expelled-raises-forked.md)
- 183: [A caller's long messages stalled a peer](bug-183-long-messages-of-a-caller.md)
- 184: [An expelled peer had cells born](bug-184-expelled-has-cells-born.md)
- 185: [A peer that was turned away drew a seat for a birth](bug-185-caller-draws-a-seat.md)
- 186: [A voter that had only crashed waited as if it had rebooted](bug-186-marked-voter-of-a-new-pair.md)
- 187: [Two branches that share a world kept its groups at seven voters](bug-187-two-branches-share-a-world.md)
- 188: [A thaw gave up a page that its promisers had in their logs](bug-188-thaw-dropped-a-page-that-logs-had.md)
- 189: [A lost last sector passed for a torn write](bug-189-last-sector.md)
- 190: [The last forwarder quit before the hidden leavers had handed on](bug-190-forwarder-quits-too-soon.md)
- 191: [A coordinator went by the lineage from before a peer's restart](bug-191-stale-lineage.md)
- 192: [Leavers shed one voter of an odd group in vain](bug-192-shed-in-vain.md)
- 193: [Two strained stayers passed a cell to and fro, and shed no leaver](bug-193-strained-stayers-shed-no-leaver.md)
- 194: [One of a pair did not take its seat back in a large world](bug-194-pair-in-a-large-world.md)
- 195: [A log that another custodian ceded could reopen a gap](bug-195-ceded-log-reopens-a-gap.md)
- 196: [A friend who had the only vote in a history that was given up took the new era](bug-196-given-up-voter-takes-the-era.md)
- 197: [The only voter of a history that was given up was never recruited into the one that went on](bug-197-given-up-voter-stays-outdated.md)
- 198: [A neighbour's time went back on the page after a glimpse that failed](bug-198-neighbours-time-goes-back.md)
- 199: [A backup that was never downloaded kept the launcher from making another](bug-199-unfetched-backup-blocks-the-launcher.md)
- 200: [A Great Beacon hastened the time before it stood](bug-200-beacon-works-backwards.md)
- 201: [A caller at six addresses held every session that a peer would answer](bug-201-callers-hold-every-session.md)
- 202: [Hosts that had been left behind kept one of a pair from its lost seat](bug-202-stale-hosts-and-a-lost-seat.md)
- 203: [Hosts that knew neither of a pair kept one of it from its lost seat](bug-203-stale-hosts-who-knew-neither.md)
- 204: [A peer whose folder was moved confirmed into nothing, or wrote over another folder's log](bug-204-folder-moved-under-a-running-peer.md)
- 205: [`backup` left out a log that had been set aside](bug-205-backup-ignores-the-log-set-aside.md)
- 206: [A goodbye took a cell's only copy from a friend who was fetching it, without a word](bug-206-only-copy-leaves-without-a-word.md)
- 207: [An epoch carried the new era into the end that was given up](bug-207-an-epoch-carries-the-era.md)
- 208: [A player who had gone on was led back to the end that was given up](bug-208-led-back-to-the-lost-end.md)
- 209: [An era was drawn hours ahead of the date](bug-209-era-hours-ahead.md)
- 210: [A cell that was handed back without its birth went on](bug-210-cell-handed-back-without-its-birth.md)
- 211: [Beyond a few friends, a cell that was born in a lost end stays in use](bug-211-cell-of-a-lost-end-stays-in-use.md)
- 212: [A cell froze though three of the five voters that the faults had met were running](bug-212-demoted-voter-not-recalled.md)
- 213: [A replica that had been left behind could take minutes to find that out](bug-213-orphan-looked-by-chance.md)
- 214: [`look` went backward after a full disk and a crash](bug-214-look-after-a-full-disk.md)
- 215: [A fenced page told friends the player's old home](bug-215-fenced-run-posts.md)
- 216: [A running peer that had no cell could not make a backup](bug-216-backup-without-a-seat.md)
- 217: [A forwarder quit under open leavers who could not reach the one who stayed](bug-217-forwarder-of-a-cut-pair.md)
- 218: [The Rust client gave an owner's word to the peer's next run](bug-218-word-goes-to-the-next-run.md)
- 219: [An offer for somebody who had just left went to anybody](bug-219-offer-goes-to-anybody.md)
- 220: [The page could draw ground without its latest dabs](bug-220-ground-skips-dabs.md)
- 221: [Groups never found outsiders that their coordinators' routing tables lacked](bug-221-outsiders-beyond-the-table.md)
- 222: [One key without a seat ended islands on every host, through "given up"](bug-222-given-up-buries-the-true-replica.md)
- 223: [A former member pushed the true log out, or left no room for it](bug-223-precaution-is-not-kept.md)
- 224: [A former member spoke in an old fellow's name, and had the true replica dropped](bug-224-liar-names-a-fellow-as-coordinator.md)
- 225: [An honest fellow bore out a true chain with a false state or roster](bug-225-true-chain-false-state.md)
- 226: [One false claim and one answer locked a player out until she restarted](bug-226-one-answer-locks-a-player-out.md)
- 227: [A fellow that a stranger had misled overwrote the others' logs](bug-227-misled-fellow-passes-a-lie-on.md)
- 228: [On thin uplinks a busy cell never replaces its lost voters](bug-228-slow-images-never-refill-a-busy-cell.md)
- 229: [A deposit that could not be fetched raises a false `chunk_lost`](bug-229-deposit-raises-a-false-chunk-lost.md)
- 230: [A claim that its island has forgotten blocks every other](bug-230-forgotten-claim-blocks-every-other.md)
- 231: [A folder that is emptied by hand and used again backs up the old world's cells](bug-231-reused-folder-backs-up-the-old-world.md)
- 232: [`expel` took a fellow guest too, and let an only guest come back](bug-232-review-expels-a-fellow-guest.md)
- 233: [The founder could not expel whom a guest had expelled](bug-233-expelled-already.md)
- 234: [Four bounds had a way round](bug-234-ways-round-four-bounds.md)
- 235: [Without the DHT, a peer behind a symmetric router outlives every open peer that it knew (open)](bug-235-no-open-peer-left-to-call.md)
- 236: [A player was locked out after a loss that was accepted in only some cells](bug-236-avatar-nowhere-after-a-partial-loss.md)
- 237: [`vouch --accept-loss` dropped a protection without a word](bug-237-accept-loss-forgot-eras-silently.md)
- 238: [A cell that was not handed back with its parent could not be reached, and `status` showed nothing](bug-238-missed-child-showed-nothing.md)
- 239: [A child took the owner's word before its parent, or after it](bug-239-child-took-the-word-first.md)
- 240: [A log that two strangers had stopped while it was outdated never ran again](bug-240-outlived-outdated-log.md)
- 241: [A seat that a liar had returned made a false log first-hand](bug-241-returned-seat.md)
- 242: [An old copy kept a member from making the one that counts](bug-242-no-second-copy.md)
- 243: [A false cell stays after the liar has gone](bug-243-false-cell-stays.md)
- 244: [A guest's one word locked a player out while her cell changed its coordinator](bug-244-lock-out-during-an-election.md)
- 245: [Five honest newcomers in a week locked a small world's regulars out](bug-245-newcomers-lock-the-regulars-out.md)
- 246: [After one honest newcomer, an accepted loss never reached the other friend](bug-246-held-log-hides-an-accepted-loss.md)
- 247: [Cells whose logs one voter had were not thawed, though it stayed half a minute](bug-247-deposits-of-one-voter-come-too-late.md)
- 248: [A home that was ahead after a partial loss stopped its player at a false fork](bug-248-home-ahead-of-its-avatar.md)
- 249: [Two pauses of one voter slowed the next failover](bug-249-two-pauses-slow-a-failover.md)
- 250: [A stranger's false era shuts a player out](bug-250-false-era.md)
- 251: [A stranger kept a cell from ever being born](bug-251-false-adoption.md)
- 252: [Fewer than 1,024 expulsions were kept (open beyond 4,500 inviters)](bug-252-fewer-expulsions-were-kept.md)
- 253: [A caller whom a lonely peer had dialled gave it a false address](bug-253-dialled-caller-names-the-address.md)
- 254: [A replica from before the annals raises a false alarm](bug-254-false-alarm-beyond-the-annals.md)
- 255: [An expelled only guest's new key played while the maker's home was silent](bug-255-new-key-while-the-home-is-silent.md)
- 256: [A player who met his own copy had every item twice](bug-256-copies-that-meet-double-their-items.md)
- 257: [`expel` on a full disk did not say why it failed](bug-257-expel-on-a-full-disk.md)
- 258: [A cell that had once been too big for a peer was refused for good](bug-258-too-big-for-good.md)
- 259: [The alarm `forked` did not say how it ends](bug-259-forked-did-not-say-how-it-ends.md)
- 260: [After a partial loss, a stall or a moved key swapped the played avatar for an old copy, or made an empty one](bug-260-old-copy-outranks-the-played-one.md)
- 261: [After a partial loss, a backup lost what had been saved since](bug-261-backup-after-a-partial-loss.md)
- 262: [Three other words locked a player out during an election](bug-262-other-words-in-an-election.md)
- 263: [Once a friend was offline, the first sail to a new island was refused](bug-263-first-sail-is-refused.md)
- 264: [An open tab went on drawing a history that had been given up](bug-264-open-tab-keeps-a-lost-history.md)
- 265: [An empty neighbour's festival never ended on the page](bug-265-empty-neighbours-festival.md)
- 266: [An accepted loss did not reach an early leaver while the later leavers stayed away](bug-266-early-leavers-stay-in-the-lost-end.md)
- 267: [With thaws, a majority that was together again waited nine seconds](bug-267-release-waits-eight-seconds.md)
- 268: [An accepted loss never reached the friends who had left the lost end early](bug-268-loss-misses-early-leavers.md)
- 269: [A parent adopted a child that could never run, and so froze it](bug-269-adoption-of-a-child-that-cannot-run.md)
- 270: [A cell that had gone back gave out the ids of items that still existed](bug-270-item-ids-after-a-loss.md)
- 271: [A voter that was slow for a moment was left alone until it had gone](bug-271-slow-voter-is-left-alone.md)
- 272: [After a partial loss, a moved key entered the old copy if that lay at its home](bug-272-moved-key-enters-the-copy-at-home.md)
- 273: [After a partial loss, a new world had an item twice](bug-273-item-twice-in-a-new-world.md)
- 274: [Meeting his old copy undid a player's abandon and rename](bug-274-old-copy-undid-abandon-and-rename.md)
- 275: [One `vouch --accept-loss` forked a cell whose true group was there](bug-275-a-word-forks-a-working-cell.md)
- 276: [A loss was accepted though a friend had just said that it hosts the later log](bug-276-a-word-in-an-open-poll.md)
- 277: [A group of four stays frozen after two disks are emptied, and the swarm has no excuse for it](bug-277-two-emptied-of-four.md)
- 278: [Newcomers stay outside a world whose remaining members are all behind routers](bug-278-newcomers-outside-routers.md)
- 279: [A cell stays at four voters among thirty running peers](bug-279-four-voters-among-thirty.md)
- 280: [The simulator's audit calls a finished transfer stuck](bug-280-finished-transfer-is-called-stuck.md)
- 281: [A player could not get rid of a claim that its island did not know](bug-281-claim-that-its-island-does-not-know.md)
- 282: [A friend's copy of a cell was not renewed while its dead end was the longer](bug-282-copy-never-renewed.md)
- 283: [`backup` took a running peer for a stopped one](bug-283-running-peer-taken-for-stopped.md)
- 284: [Backups that raced all failed, and said that another had been saved](bug-284-racing-backups-all-fail.md)
- 285: [`status` blamed a fork, or nothing, for a search that waited for another cell](bug-285-status-blames-a-fork.md)
- 286: [Many newcomers to a world behind routers take over a minute to get in by the DHT](bug-286-slow-way-in-by-the-dht.md)
- 287: [Old disks vouched for each other in seats that they had only prepared](bug-287-old-disks-fill-prepared-seats.md)
- 288: [`expel` spared in words whom it put out](bug-288-forecast-differs-from-the-expulsion.md)
- 289: [`invites --json` passed a part for the whole](bug-289-invites-in-json-hid-a-gap.md)
- 290: [A letter went to whoever's key began with the word](bug-290-any-word-began-a-key.md)
- 291: [A key that moved by an unrecorded long invite was called expelled, and played on](bug-291-unrecorded-move-escapes-expel.md)
- 293: [A transfer that was delivered has not ended at its source](bug-293-delivered-transfer-has-not-ended.md)
- 292: [A voter that was shed unawares says that a stall has no known cause](bug-292-shed-voter-knows-no-cause.md)
- 295: [A watcher took two of four voters for a majority](bug-295-short-list-of-voters.md)
- 296: [A signature from another seat passed for a member's own word](bug-296-signature-from-another-seat.md)
- 297: [A rolled-back disk opened the cells that a friend had missed](bug-297-rolled-back-disk-opens-other-cells.md)
- 298: [A replica that was in doubt said nothing of its disk (K2)](bug-298-doubted-replica-says-nothing.md)
- 299: [A backup from the last seconds before a crash passed for the folder (K4)](bug-299-recent-backup-passes.md)
- 300: [300. A fenced peer said `saved` for the other machine's action](bug-300-fenced-peer-says-saved.md)
- 301: [301. With `lock` deleted, two peers ran on one folder](bug-301-two-peers-on-one-folder.md)
- 302: [302. `key export > FILE` exited 0 on a full disk](bug-302-output-to-a-full-disk.md)
- 303: [A founder who was just back signed over a deputy's patch](bug-303-founder-signs-over-a-patch.md)
- 304: [Of two patches at once, one was dropped](bug-304-two-patches-at-once.md)
- 305: [A harvest used up what a patched building stored](bug-305-harvest-uses-up-stored-items.md)
- 306: [306. An action that was asked for on one island was done to the next](bug-306-action-on-the-next-island.md)
- 307: [307. `refound` gave up on a friend with a home line](bug-307-slow-friend.md)
- 308: [308. `refound` ignored a friend's `copies/`](bug-308-friends-copies.md)
- 309: [309. With only a key and a backup, `refound` asked nobody](bug-309-key-only-refound.md)
- 310: [310. A successor forgot the last orders](bug-310-successor-forgets-orders.md)
- 311: [311. An old backup lifted a moderator's bans](bug-311-old-backup-lifts-bans.md)
- 312: [312. `doctor` pointed to the one `refound` that dropped the members](bug-312-refound-without-members.md)
- 313: [A dismissal lost the bans that the founder had not fetched](bug-313-dismissal-loses-bans.md)
- 314: [A dismissal dropped a ban on which another had ruled since](bug-314-dismissal-drops-an-overlaid-ban.md)
- 315: [315. Copies were not written while friends travelled](bug-315-copies-not-renewed.md)
- 316: [316. A successor set islands' clocks back](bug-316-successor-stops-clocks.md)
- 317: [A seat that was taken back set its island's clock back](bug-317-seat-taken-back-stops-the-clock.md)
- 318: [318. `act letter` went by a friend's former name](bug-318-letter-to-a-former-name.md)
- 319: [319. A fenced peer still posted](bug-319-fenced-peer-posts.md)
- 320: [320. After a crash, `look` was behind what `read` had shown](bug-320-look-behind-read.md)
- 321: [321. A subscriber's `peek` was let out before the disk knew of it](bug-321-peek-ahead-of-the-disk.md)
- 322: [322. The launcher swapped a world for its successor without a word](bug-322-launcher-swaps-a-world.md)
- 323: [323. The page showed a letter as kept that closing the tab would lose](bug-323-letter-only-in-a-tab.md)
- 324: [324. Letters were deleted unread](bug-324-unread-letters-pushed-out.md)
- 325: [325. A far voter stopped taking entries](bug-325-far-voter-stops-taking-entries.md)
- 326: [326. An upgraded world never opened if one voter was behind](bug-326-upgraded-world-never-opens.md)
- 327: [327. A cell with one laggard deposed every coordinator](bug-327-upgraded-cell-deposes-every-coordinator.md)
- 328: [328, K23. A majority waited for an arrival's source](bug-328-majority-waits-for-an-arrivals-source.md)
- 329: [329, K22. Voters far behind never took an arrival](bug-329-voters-far-behind-never-take-an-arrival.md)
- 330: [330, K24. The slower of two holders was never asked](bug-330-returning-friend-skips-the-slower-holder.md)
- 331: [331. A woken laptop was locked out of an island that ran](bug-331-woken-laptop-follows-a-ghost.md)
- 332: [332. A lagging replica locked its own player out](bug-332-lagging-replica-locks-its-player-out.md)
- 333: [333. An explored world on thin lines elected for ever](bug-333-explored-world-elects-for-ever.md)
- 334: [334. Goodbyes ran out in an explored world](bug-334-goodbyes-run-out.md)
- 335: [335. Cells had no coordinator while newcomers took their seats](bug-335-newcomers-stop-a-world.md)
- 336: [336. A busy cell of under 32 players was handed round, and saved next to nothing](bug-336-busy-cell-is-handed-round.md)
- 337: [337. A peer aborted while its machine lacked the address that it listened on](bug-337-lost-address-ends-the-peer.md)
- 338: [338. A failed `refound` left the old world unable to save](bug-338-failed-refound.md)
- 339: [`chmod -R` before an upgrade made the folder a copy for good](bug-339-chmod-before-upgrade.md)
- 340: [The third computer of a home hosted almost nothing](bug-340-third-computer-of-a-home.md)
- 341: [The last friend to quit did not get the votes](bug-341-last-to-quit-lacks-the-votes.md)
- 342: [For 20 s after a small world was reopened, one crash froze it](bug-342-reopened-world-spares-nobody.md)
- 343: [One contested cell closed its sound neighbours at each restart (K40)](bug-343-contested-cell-closes-neighbours.md)
- 344: [344, K28. A change of voters lost its undo](bug-344-a-change-loses-its-undo.md)
- 345: [345. Guests whose approval was undone kept their seats](bug-345-unapproved-hosts.md)
- 346: [A frozen home locked out a player whose peer had died just after a sail](bug-346-frozen-home-locks-a-player-out.md)
- 347: [After a power cut, an always-on peer never asked its router for its port again](bug-347-port-is-not-reopened.md)
- 348: [A peer that started before its network left its port closed](bug-348-late-network-leaves-the-port-closed.md)
- 349: [A peer could not be called while a nearer member had its old address](bug-349-old-address-hides-the-host.md)
- 350: [A host name was never found if each lookup took over three seconds](bug-350-slow-dns-is-never-heard.md)
- 351: [351. A flipped bit shut a guest out of the successor that he had founded](bug-351-founders-invite.md)
- 352: [`backup` failed at 1 Mbit/s](bug-352-backup-on-a-thin-line.md)
- 353: [353. First sails were refused while friends arrived](bug-353-first-sails-wait-for-the-absent.md)
- 354: [354 and K17. An expelled key came back by an older invite](bug-354-older-invites.md)
- 355: [355. A long invite that was called withdrawn went on admitting](bug-355-unrecorded-withdrawal.md)
- 356: [A replaced first key expelled the new founder, beyond remedy](bug-356-replaced-key-expels.md)
- 357: [A patch that only just fitted disabled the recovery key](bug-357-full-patch-blocks-recovery.md)
- 358: [A short outage let a release past its guard](bug-358-outage-lets-a-release-through.md)
- 359: [359. A second `expel` closed the public link](bug-359-second-expel.md)
- 360: [Undone bans came back from a peer that was away](bug-360-undone-bans-come-back.md)
- 361: [Undoing a thief's expulsions undid those of others](bug-361-recovery-undoes-others-expulsions.md)
- 362: [One moderator's short ban ended another's ban for good](bug-362-short-ban-ends-a-longer.md)
- 363: [A ban that had ended counted at each start](bug-363-ended-ban-counts-at-a-start.md)
- 364: [364. An undone expulsion still barred `refound`](bug-364-undone-expulsion.md)
- 365: [365. A key that went with its whole invite came back by an older one](bug-365-expelled-with-its-invite.md)
- 366: [366. A stopped peer's backup had the moderators' inbox](bug-366-backup-has-the-inbox.md)
- 367: [367. A backup handed on its maker's mutes](bug-367-backup-has-mutes.md)
- 368: [368. `erase name` missed a traveller](bug-368-erased-name.md)
- 369: [369. A friend who returned to a sound world was told that its cells were lost](bug-369-returner-told-lost.md)
- 370: [370. After a lost network, `status` named a friend who did not suffice](bug-370-the-wrong-friend.md)
- 371: [371. `key export` was allowed, and the world then waited for the old folder](bug-371-export-among-three-voters.md)
- 372: [372. `key export` was allowed in a peer's first seconds](bug-372-export-just-after-a-start.md)
- 373: [373. After a sleep, friends were "last seen just now"](bug-373-last-seen-after-a-sleep.md)
- 374: [374. Of many crossings into a frozen cell, the later ones ended `unknown`](bug-374-hopeless-crossings.md)
- 375: [375. A `peek` on a full disk took up to 22 s](bug-375-late-peek.md)
- 376: [376. In another game, an overlong action ended as unknown](bug-376-overlong-action.md)
- 377: [377. After any patch, an island sent avatars home from 4,400 on](bug-377-lodging-after-a-patch.md)
- 378: [378. After `refound`, a folder stayed over its `--max-disk`](bug-378-successor-doubles-max-disk.md)
- 379: [379. A successor did not say that it took entries which may never have been saved](bug-379-unsaved-entries.md)
- 380: [380. The digits that `bans` shows were refused](bug-380-key-from-bans.md)
- 381: [Two friends played on in rival successors](bug-381-rival-successors.md)
- 382: [Joining again did not lift a limit](bug-382-limit-stays.md)
- 383: [A refused port was saved](bug-383-refused-port.md)
- 384: [The old card offered Play after a move](bug-384-moved-card.md)
- 385: [A move failed just after the last friend had gone](bug-385-move-just-after-a-quit.md)
- 386: [The invite for one's other machine made an empty avatar](bug-386-invite-without-its-key.md)
- 387: [A join that never got in offered a successor](bug-387-successor-of-nothing.md)
- 388: [A card waited for a friend who was in the successor](bug-388-waiting-beside-follow.md)
- 389: [Five slips of the launcher](bug-389-launcher-slips.md)
- 390: [390. Stock passed for takings](bug-390-stock-passed-for-takings.md)
- 391: [391. A letter on probation ended as unknown](bug-391-letter-on-probation.md)
- 392: [392. A forgotten friend came back with a new name](bug-392-forgotten-friend-returns.md)
- 393: [393. A line was both saved and given back](bug-393-saved-and-given-back.md)
- 394: [394. The page mishandled mutes](bug-394-mutes-in-the-page.md)
- 395: [395. The keys were dead once an open stall was removed](bug-395-dead-keys.md)
- 396: [396. A double click was saved, and then called undone](bug-396-double-click-undone.md)
- 397: [397. A building took a cost that was never shown](bug-397-unseen-cost.md)
- 398: [398. A banned reader was told of silent hosts](bug-398-banned-reader.md)
- 399: [399. Three slips of the page](bug-399-three-slips.md)
- 400: [A ban for no time said "Banned", and lifted a ban for good](bug-400-ban-for-no-time.md)
- 401: [A catalog in Windows-1252 lost its accents](bug-401-catalog-encoding.md)
- 401: [401. A backup had erased text, and replaced an earlier release's file](bug-401-erased-text-in-backups.md)
- 402: [402. Commands blamed the wrong thing beside another release](bug-402-other-releases.md)
- 403: [A damaged log took a frozen cell's sound pages with it](bug-403-damaged-log-erases-pages.md)
- 404: [After a rename that failed but took effect, commits went where no start could read them](bug-404-failed-rename.md)
- 405: [A torn write took the saved actions that shared its sector](bug-405-torn-sector.md)
- 406: [406. A successor dropped eight minutes of play](bug-406-long-set-back.md)
- 407: [407. `refound` overlooked a successor that its folder knew of](bug-407-overlooked-successor.md)
- 408: [408. A restored folder was not told of the successor](bug-408-restored-folder-not-told.md)
- 409: [An island first entered just before a crash lost the night](bug-409-new-island-loses-the-night.md)
- 410: [410. Two tabs overwrote each other's undelivered letters](bug-410-two-tabs-lose-a-letter.md)
- 411: [411. `recovery new` named the key before its file's name was durable](bug-411-recovery-key-name.md)
- 412: [`chmod` of the folder alone made it a copy for good](bug-412-chmod-makes-a-copy.md)
- 413: [A goodbye counted on a voter that had lost its log](bug-413-goodbye-counts-on-a-wiped-voter.md)
- 414: [414. Quitting a fenced peer logged out the machine that played](bug-414-fenced-goodbye.md)
- 415: [415. An old invite no longer started a peer once `ancestors/` was deleted](bug-415-old-invite.md)
- 416: [416. No backup could be made of a peer that waited for room](bug-416-no-backup-of-a-silent-peer.md)
- 417: [A second takeover let the first thief back in](bug-417-second-recovery-frees-the-thief.md)
- 418: [418. A banned key founded a successor](bug-418-banned-founder.md)
- 419: [419. Reopening a closed stall sold its takings](bug-419-reopened-stall.md)
- 420: [420. `new --from` dropped `--sandbox`](bug-420-sandbox-from-copies.md)
- 421: [421. `follow` did not say that letters were lost](bug-421-follow-hides-lost-letters.md)
- 422: [422. A backup from a damaged folder replaced the one that had a ban](bug-422-backup-drops-a-ban.md)
- 423: [423. A full `--state` disk turned the counter off](bug-423-full-state-disk.md)
- 424: [424. `refound` dropped the moderators' inbox](bug-424-refound-drops-the-inbox.md)
- 425: [425. A player without a replica was not told that his writings were lost](bug-425-follower-without-copies.md)
- 426: [426. `follow` did not say that a mural was lost](bug-426-follow-hides-missing-chunks.md)
- 427: [427. A backup hid that the end of a log was lost](bug-427-backup-hides-damage.md)
- 428: [428. Waiting letters were lost at a clean restart](bug-428-waiting-letters-lost.md)
- 429: [429. A patch that slowed a building took back what it had finished](bug-429-slower-building.md)
- 430: [430. After a crash, the mailbox that was shown last went backward](bug-430-mailbox-after-many-peeks.md)
- 431: [431. A letter written between islands renamed its writer](bug-431-letter-in-transit.md)
- 432: [432. `act gather 1` followed a sail to the next island](bug-432-act-follows-to-the-next-island.md)
- 433: [A key that ran on two machines froze cells for good](bug-433-second-machine-freezes-cells.md)
- 434: [434 and K46. At `--max-disk` a lone voter ended up saving nothing](bug-434-max-disk-stops-chat.md)
- 435: [435. A parent directory of mode 0711 stopped every start](bug-435-parent-that-cannot-be-listed.md)
- 436: [`run` could not start after `--listen` on a link-local address](bug-436-listen-loses-its-scope.md)
- 437: [437. At `--max-disk`, the retry of a saved writing stayed unknown](bug-437-retry-at-the-disk-limit.md)
- 438: [438. A slip in a stage's numbers could not be undone](bug-438-undoing-a-patch.md)
- 439: [439. One long action cut the client off for 13 s](bug-439-one-long-action.md)
- 440: [440. A saved erasure was answered with an error](bug-440-saved-erasure-answered-as-failed.md)
- 441: [441. `act unshare -hal-` exited 0 and did nothing](bug-441-name-like-the-help-flag.md)
- 442: [442. A backup with a damaged head stopped all later ones](bug-442-backup-with-a-damaged-head.md)
- 443: [A follower's old order replaced the successor's](bug-443-follower-undoes-orders.md)
- 444: [A repeated takeover accused the first key](bug-444-repeated-recovery.md)
- 445: [A trial restore cut a friend off from the running peer](bug-445-trial-restore.md)
- 446: [A plain takeover banned a pardoned first key](bug-446-pardoned-first-key.md)
- 447: [A friend's date moved a successor's clocks](bug-447-friends-date.md)
- 448: [A lone voter that lost only its last write was a copy for good](bug-448-lost-last-write.md)
- 449: [One power cut that tore three voters' writes closed their world](bug-449-torn-sectors-of-three.md)
- 450: [450. Goodbyes ended before a cell had had its turn](bug-450-goodbye-starves-behind-turns.md)
- 451: [451. A departed peer kept its votes for 14 s](bug-451-turns-shed-too-slowly.md)
- 452: [452. A peer spun at every start after a fast round trip of 300 islands](bug-452-restart-spins.md)
- 453: [453. The twin of a letter that was read let unread ones be pushed out](bug-453-twin-letter.md)
- 454: [454. A letter is refused though all eight before it were read](bug-454-read-letters-count-as-unread.md)
- 455: [455. On a slow disk a subscriber could neither read its mailbox nor audit](bug-455-slow-disk-subscriber.md)
- 456: [456. A player whose crossing waited for a frozen destination could not post](bug-456-no-post-in-transit.md)
- 457: [457. `letters` and `act letter` failed against a running peer of the last release](bug-457-new-commands-on-an-old-peer.md)
- 460: [Only the nearest followers were asked to endorse](bug-460-only-the-nearest-are-asked-to-endorse.md)
- 461: [The judge missed a lost line of chat](bug-461-the-judge-missed-a-lost-line.md)
- 462: [The learners of an overrun cell never catch up](bug-462-learners-never-catch-up.md)
- 463: [`refound` skipped a friend whose disk was full](bug-463-friend-with-a-full-disk.md)
- 464: [`refound` never asked a home's third computer](bug-464-third-computer-is-not-asked.md)
- 465: [465. A lone voter's goodbye ended while a friend was still taking its cells](bug-465-goodbye-ends-between-recruits.md)
- 466: [A backup just after waking lacked confirmed bans](bug-466-backup-lacks-bans.md)
- 467: [`refound` said that nothing was lost beside a friend's damaged log](bug-467-friends-damage.md)
- 468: [One later ruling made a follower drop its signer's earlier bans](bug-468-later-ruling-drops-earlier-bans.md)
- 469: [The old world's later expulsion reached the successor](bug-469-old-worlds-expulsion.md)
- 470: [`backup` of a stopped folder with a damaged log wrote nothing](bug-470-backup-of-a-damaged-log.md)
- 471: [471. A hidden tab marked letters as read](bug-471-hidden-tab-marks-letters-read.md)
- 472: [472. A peek whose client had gone marked letters as shown](bug-472-peek-of-a-client-that-left.md)
- 473: [473. `key export` was allowed beside a friend, though the world waited](bug-473-export-in-a-waiting-world.md)
- 474: [474. Five heavy writers at 500 kbit/s stop their cell](bug-474-five-on-thin-lines.md)
- 475: [475. Waiting letters were dropped without a word](bug-475-waiting-letters-vanish.md)
- 476: [476. `act gather N` still followed a sail](bug-476-act-follows-a-sail.md)
- 477: [477. The library's `gather` followed a sail](bug-477-library-gather-follows-a-sail.md)
- 478: [478. A saved `unban`, `dismiss` or `take_over` was answered with an error](bug-478-saved-takeover-answered-as-failed.md)
- 479: [479. A second tab kept a waiting letter from being delivered](bug-479-other-tab-strands-a-letter.md)
- 480: [480. `expel -hal- --yes` exited 0 and did nothing](bug-480-text-like-the-help-flag.md)
- 481: [481. `act letter` failed while a crossing waited](bug-481-act-letter-in-transit.md)
- 482: [482. After a router's reboot a mapping was left, or a housemate's was removed](bug-482-permanent-mapping-after-a-reboot.md)
- 483: [483. Friends who quit together froze every cell for the one on a thin line](bug-483-friends-quit-together.md)
- 484: [484. Friends who came back stopped a host on a thin line](bug-484-friends-swamp-a-thin-host.md)
- 485: [A refused winner leaves its cell without a coordinator for 1.6 s](bug-485-slow-election-after-a-refused-winner.md)
- 486: [Bug 486: a starved learner stops the events](bug-486-starved-learner-stops-the-events.md)
- 487: [487. Bans that a founder of protocol 22 undid came back](bug-487-undone-bans-returned.md)
- 488: [488. An invite that protocol 22 made after an expulsion did not pardon](bug-488-undated-pardons.md)
- 489: [489. `withdraw` of a long invite failed against a running peer of the last release](bug-489-withdraw-on-an-old-peer.md)
- 490: [490. At `--max-disk` an explorer could not leave her island](bug-490-max-disk-traps-the-player.md)
- 491: [491. After `patch --release`, a peer of the last release drops its copies](bug-491-old-peer-drops-young-copies.md)
- 492: [492. The backup of a player who kept crossing was called partial](bug-492-travellers-backup-is-partial.md)
- 493: [493. A forecast gave up on makers while answers were still coming](bug-493-forecast-gives-up-while-answers-come.md)
- 494: [Bug 494: a group stops waiting for a busy peer too soon, and goes over a quota](bug-494-refusal-lapses-during-a-poll.md)
- 495: [495. A leaver left the votes to a pair of whom one was dead](bug-495-leaver-strands-a-pair.md)
- 496: [496. A second machine never gets into a cell that its twin coordinates](bug-496-second-machine-cannot-reach-its-twin.md)
- 497: [497. Two rivals followed each other, and both successors stopped](bug-497-rivals-follow-each-other.md)
- 498: [498. A move by backup left waiting letters behind](bug-498-move-by-backup.md)
- 499: [499. Play gave up a port that the founder had chosen](bug-499-chosen-port-given-up.md)
- 500: [500. Refused settings erased the remembered public address](bug-500-refused-settings-drop-the-address.md)
- 501: [501. Forget in a second tab gave up no letter](bug-501-forget-in-another-tab.md)
- 502: [502. `act letter` during a crossing said "no homestead"](bug-502-letter-without-a-home.md)
- 503: [`refound` left out writings that a running friend still served](bug-503-running-friends-damaged-log.md)
- 504: [Backups and successors dropped a dismissed moderator's bans](bug-504-dismissed-moderators-bans.md)
- 505: [The old world's later expulsion reached a second successor](bug-505-second-successor.md)
- 506: [A later expulsion made a follower drop an earlier one](bug-506-later-expulsion-drops-an-earlier.md)
- 507: [One wrong clock made followers drop everybody's expulsions](bug-507-wrong-clock-drops-expulsions.md)
- 508: [`backup` still failed at 400 kbit/s](bug-508-backup-on-the-thinnest-line.md)
- 509: [`backup` waited 90 s for a friend who had quit](bug-509-backup-waits-for-a-friend-who-quit.md)
- 510: [510. A busy cell was still handed round on equal lines](bug-510-busy-cell-still-goes-round.md)
- 511: [511. A goodbye waited for a peer that could not host](bug-511-goodbye-waits-for-a-too-old-peer.md)
- 512: [A successor had half of a trade](bug-512-half-a-trade.md)
- 513: [A successor destroyed what was carried on a round trip](bug-513-round-trip-empties-the-satchel.md)
- 515: [515. A second `key export` left the waiting letters behind](bug-515-second-export-omits-letters.md)
- 516: [516. A tab that stayed open across `refound` waited for its peer for ever](bug-516-tab-across-refound.md)
- 517: [517. A follower had no room for the successor's cells](bug-517-follower-without-room.md)
- 518: [518. A writing for which there was no room was put down to haste](bug-518-no-room-called-haste.md)
- 525: [525. The launcher's successor left waiting letters behind](bug-525-successor-leaves-letters.md)
- 526: [526. `letters` made no room for letters that share a date](bug-526-letters-of-one-date.md)
- 527: [527. A forgotten friend's answer brings him back](bug-527-forgotten-friend-answers.md)
- 528: [528. A banned player's letter waited with no cause, and arrived later](bug-528-banned-letter-waits.md)
- 529: [529. An unlisted guest is shut out of the successor that it has founded](bug-529-unlisted-founder.md)
- 530: [530. A busy cell leaves actions unknown, with no fault](bug-530-busy-cell-leaves-actions-unknown.md)
- 531: [531. A made-up key got a vote at once](bug-531-made-up-key-votes-at-once.md)
- 532: [532. What a liar does among under five outlasts it](bug-532-liar-among-few.md)
- 533: [533. A voter is still behind long after a burst](bug-533-voter-behind-after-a-burst.md)
- 770: [Lookups miss a parent that the world has outgrown](bug-770-outgrown-parent.md)
- 483, 573, 723, 724, 733, 770, 771, K31, K63: [Scenes for nine open bugs that had no test](rows-without-tests.md)
- 1040: [A peer that returns in a backlog finds its seats promised to others](bug-1040-a-returner-finds-its-seats-promised.md)
- 1070: [A slow poll contests a current disk](bug-1070-a-slow-poll-contests-a-current-disk.md)
- 534: [534. Honest peers raise `forked` beside a lying follower](bug-534-forked-beside-a-lying-follower.md)
- 535: [535: an avatar lacks an item after most peers crash](bug-535-item-missing-after-crashes.md)
- 540: [540. A player was held up, and was not told](bug-540-held-up-and-not-told.md)
- 541: [541. Fresh seeds that fail](bug-541-fresh-seeds-that-fail.md)
- 550: [550. A coordinator dies just as a leaver has logged its demotion](bug-550-coordinator-dies-in-a-goodbye.md)
- 556: [556. A key is refused beside the words "driftmoor letters"](bug-556-words-beside-a-key.md)
- 568: [568. Trying a backup marked its world as succeeded](bug-568-rehearsal.md)
- 561: [A backup never caught up with the travellers: cuts](bug-561-cuts.md)
- 560: [A peer that is too old is absent, not expelled](bug-560-too-old-is-absent.md)
- 565: [565. A row slid under the pointer, and one click paid for it](bug-565-a-row-slides-under-the-pointer.md)
- 566: [566. A second Enter followed to a successor](bug-566-a-second-enter.md)
- 567: [567. An invite took the move of an avatar back](bug-567-an-invite-takes-a-move-back.md)
- 569: [569. A refused letter came back in two tabs, and was sent twice](bug-569-a-refused-letter-sent-twice.md)
- 570: [570. The atlas called all well after a majority had died](bug-570-the-atlas-lags.md)
- 571, 583: [571 and 583. A setting and an error were garbled](bug-571-583-garbled-text.md)
- 572: [572. False words](bug-572-false-words.md)
- K1: [The checker was wrong](bug-k01-a-promotion-that-the-checker-saw-late.md)
- K4: [K4. A folder that was restored by renaming opened](bug-k04-renamed-twin.md)
- K12: [A takeover lost the rulings that it had not fetched](bug-k12-takeover-loses-rulings.md)
- K18: [K18. A letter's own copy was written only while a page was open](bug-k18-letters-need-an-open-page.md)
- K26: [K26. A voter that had missed a thousand epochs was slow to catch up](bug-k26-a-thousand-epochs-behind.md)
- K35: [K35. Entries piled up while a sagged crowd waited for its relief](bug-k35-entries-pile-up-beside-a-relief.md)
- K39: [K39. A recruit's late lineage had an honest coordinator deposed](bug-k39-late-lineage-deposes-the-coordinator.md)
- K5: [`vouch` opened a disk that a friend in reach showed to be old](bug-k5-vouch-opens-an-old-disk.md)
- K7: [A successor lost more than it had to](bug-k07-copies-that-do-not-fit.md)
- K8: [K8. A successor after a rollback, or of two histories](bug-k08-rollbacks-and-forks.md)
- K9: [K9. Entries that were never saved, and a damaged log's end](bug-k09-unsaved-entries.md)
- 800: [Voters that had halted stayed vacant after they were mended](bug-800-mended-voters-stay-vacant.md)
- 737: [The alarm that a liar left behind was true](bug-737-a-true-alarm.md)
- K10: [K10. A thaw leaves out a chunk that an absent voter has](bug-k10-a-thaw-leaves-out-a-chunk.md)
- K12: [K12. A dismissed moderator's rulings lapsed until their copies had spread](bug-k12-rulings-lapsed.md)
- K13: [K13. A slow clock showed an old view as current](bug-k13-slow-clocks.md)
- K14: [K14 and K107. Second histories that nobody noticed](bug-k14-unnoticed-forks.md)
- K15: [K15. Two clients without a nonce were both told `saved`](bug-k15-retries-without-a-nonce.md)
- K16: [K16. The overview hid frozen cells](bug-k16-old-overview.md)
- K20: [K20, K21. A crowd buried a coordinator that was short of processor time](bug-k20-a-crowd-buries-its-coordinator.md)
- K25: [A player never found her avatar, whose source had frozen](bug-k25-a-source-freezes-before-it-tells-the-home.md)
- K25: [K25. A cell was left with two voters](bug-k25-an-old-disk-of-a-pair.md)
- K27: [K27. A promiser beside a change of voters waits for its custodian](bug-k27-a-promiser-beside-a-change.md)
- K30: [K30. Near 200 online, some cells thaw and others do not](bug-k30-thaws-near-the-threshold.md)
- K42: [K42. A peer that hosted nothing knew nobody after a crash](bug-k42-contacts-that-have-moved.md)
- K38: [K38. A hidden peer took itself for open after a start](bug-k38-open-after-a-start.md)
- K37: [K37. Asks that nobody answered held up all other copies](bug-k37-unanswered-rescues.md)
- K47: [K47. After an order, an island whose voters have not updated cannot be entered](bug-k47-crossings-after-an-order.md)
- K44: [K44. On very slow disks a failover outlasts an action](bug-k44-failovers-on-slow-disks.md)
- K45: [K45. A sag of the only open peer cuts players off](bug-k45-the-only-open-peer-sags.md)
- K33, K34: [K33, K34. Two faults of large live runs](bug-k33-refusals-after-a-cut.md)
- K36: [K36. Repairs do not keep up with a mass logoff](bug-k36-mass-logoff.md)
- K79: [K79. In a world of two, a death is noticed after up to four seconds](bug-k79-a-death-in-a-world-of-two.md)
- K80: [K80. A bare majority waits behind a slow deposit](bug-k80-a-majority-behind-a-deposit.md)
- K83: [K83. Newcomers behind routers wait, and first sails are refused under load](bug-k83-newcomers-and-first-sails.md)
- K31: [K31, K32. Starved worlds, and the return of calmer storms](bug-k31-starved-worlds.md)
- K41: [K41. On FAT each reboot made a copy](bug-k41-fat.md)
- K48: [K48. A lying coordinator forks its cell](bug-k48-two-histories.md)
- K49: [K49. A player took one voter's word (mended in part)](bug-k49-one-voters-word.md)
- K50: [K50. A false count of crossings locked a player out](bug-k50-false-crossings.md)
- K51: [K51. One voter forges a thaw](bug-k51-forged-thaws.md)
- K52: [K52. A coordinator names false founders for an unborn cell](bug-k52-false-founders.md)
- K53: [K53. A lying winner drops a saved entry](bug-k53-a-winner-drops-an-entry.md)
- K54: [K54. A voter gives a rebooted member a false log](bug-k54-false-logs.md)
- K55: [K55. With under five voters, or two liars, nothing holds](bug-k55-small-groups.md)
- K56: [K56. Worlds with one liar that do not recover (open, traced in part)](bug-k56-worlds-with-a-liar.md)
- K57: [K57. A coordinator fills its group with its own guests](bug-k57-a-coordinators-own-guests.md)
- K58: [K58. False witnesses (open)](bug-k58-false-witnesses.md)
- K59: [K59. Former voters sign for a false group (open)](bug-k59-former-voters.md)
- K60: [K60. A coordinator halts its cell, censors, and acts for others in a crowd](bug-k60-a-coordinators-powers.md)
- K61: [K61. A needed coordinator jumps the clock](bug-k61-a-jumped-clock.md)
- K62: [K62. Tales of later disks cost a write each (mended), and routes can be diverted (open)](bug-k62-tales-and-routes.md)
- K63: [K63. A false copy replaced a good one for good (mended in part)](bug-k63-false-copies.md)
- K64: [K64. Key shares ignored incarnations](bug-k64-key-shares.md)
- K65: [K65. What any invited peer can do by hearsay and cheap keys](bug-k65-hearsay.md)
- K66: [K66. Any invited peer reads everything](bug-k66-everybody-reads.md)
- K67: [K67 and K108. The expelled come back](bug-k67-the-expelled-come-back.md)
- K68: [K68. Expulsions were pushed out (mended in part)](bug-k68-expulsions-pushed-out.md)
- K69: [K69. The world's secret never changes](bug-k69-the-lasting-secret.md)
- K70: [K70. Floods](bug-k70-floods.md)
- K71: [K71. A thief of the founder's key, and the limits of moderation](bug-k71-thieves-and-moderators.md)
- K72: [K72. Another user of the machine gets the token](bug-k72-a-foreseeable-origin.md)
- K73: [K73. One liar alters the overview (open)](bug-k73-false-overview.md)
- K74: [K74 to K76. Crowds and far players miss 300 ms](bug-k74-missed-lines.md)
- K78: [K78. Crossings into two frozen cells were not refused with the reason](bug-k78-two-frozen-cells.md)
- 562: [562. An action was overtaken by the next](bug-562-order-of-actions.md)
- 621, 622: [621 and 622. Another's upload passes for a sag, and a late sail in a rush](bug-621-an-upload-passes-for-a-sag.md)
- 623: [623. A crowd whose peers are short of processor time does not recover](bug-623-a-starved-crowd-stays-behind.md)
- 563: [563. Anybody could read a letter](bug-563-sealed-letters.md)
- 576, 577: [An idle peer wrote and sent all the time](bug-576-an-idle-peer-rests.md)
- 577: [Idle peers sent 10 GB a month](bug-577-an-idle-peer-probes.md)
- 578: [The DHT filled a router's table](bug-578-the-dht-fills-a-router.md)
- 579: [A spare router took the request for a port](bug-579-a-spare-router-answers-first.md)
- 580: [The outside port changed at each renewal](bug-580-the-outside-port-walks.md)
- 581: [One unanswered renewal ended a lease](bug-581-one-missed-renewal.md)
- 582: [A request to stop was lost during the start](bug-582-an-early-stop-is-lost.md)
- 630: [A won thaw never found the last holder of its log](bug-630-the-slowest-holder.md)
- 631: [The voters' words overran thin lines](bug-631-words-on-thin-lines.md)
- 750, 751: [Two stories of the links passed by luck](bug-750-two-lucky-stories.md)
- 900, 901: [Two more stories passed by luck](bug-900-two-more-lucky-stories.md)
- 1010: [Two machines with one key could both vote alone](bug-1010-two-machines-vote-alone.md)
- 1011: [A ballot that nobody had asked for ended an honest candidate](bug-1011-an-unasked-ballot.md)
- 1012: [A copy went on with a demoted third voter, beside its original](bug-1012-a-copy-and-the-demoted-third.md)
- K81: [K81. Under load an action stayed `unknown`](bug-k81-unknown-under-load.md)
- K82: [K82. A first `status` gave no cause](bug-k82-first-status.md)
- K83: [K83. A first sail was refused under load](bug-k83-first-sails.md)
- K84: [K84. The platform's part of a cell had no version of its own](bug-k84-platform-version.md)
- K88: [K88, K92. What the swarm never drew](bug-k88-wider-swarm.md)
- K90: [K89 to K91, K93, K94. The excuses of the checks](bug-k90-excuses.md)
- K92: [K92. The swarm drew no moderation](bug-k92-swarm-moderation.md)
- K96: [K87, K96, K97. Tests that had been made weaker](bug-k96-weakened-tests.md)
- 700: [An honest coordinator was blamed on slow disks](bug-700-blamed-on-slow-disks.md)
- 732, 733: [A busy coordinator never answers the retry of a saved action](bug-732-a-saved-action-goes-unanswered.md)
- K101: [K101. A majority waited for an arrival's source, or took the arrival unchecked](bug-k101-an-arrival-carries-its-proof.md)
- K109: [K109. The journal cited tests that are gone](bug-k109-tests-that-are-gone.md)
- [The launcher said of a whole backup that it was not](bug-whole-backup-called-not-whole.md)
- [Raising the rules to 19](rules-19.md)
- [Moving every world to rules 20](rules-20.md)
- 564: [A panic of a game's rules ended the peers](bug-564-panics-of-the-rules.md)
- 569: [A kiln cancelled a finished brick, and a stall would not sell what it priced](bug-569-kilns-and-stalls.md)
- [Where the manual contradicted itself or the program](bug-z-contradictions.md)
- 820, 1021: [An idle peer's copies kept to one wrong reading](bug-820-an-idle-peer-kept-a-wrong-reading.md)
- 980, 1020: [Spare chunks were counted twice](bug-980-spare-chunks-counted-twice.md)
- 840: [A thaw among six waited twenty seconds](bug-840-a-short-lookup-stalls-a-thaw.md)
- [Leads that were seen and not followed](leads-not-followed.md)
- [The last changed tests, read again](changed-tests-read-last.md)
- [Fresh seeds, scripts and the gate at `73ce476d`](fresh-seeds-and-the-gate.md)
- 1200: [A fenced login went on posting behind a partition](bug-1200-fenced-login-posts.md)
- 1201, 1202, 1283: [Answers that went backward, and answers that never came](bug-1201-1202-1283-one-gate.md)
- 1220, 1281, 1340, 1341, 1342: [A rolled-back lone voter opened beside somebody who knew better](bug-1220-1281-1340-1341-1342-a-friend-who-was-there.md)
- 1221, 1222, 1401: [Sound folders were locked for good](bug-1221-1222-1401-sound-folders-locked.md)
- 1223, 1343: [A thaw counted folders that were known to be copies](bug-1223-1343-copies-promised.md)
- [Bugs 1224, 1284 and 1393, which are open, and three that did not show](bug-1224-1284-1393-limits-left-open.md)
- 1225: [A rebooted lone voter with many cells polled twice](bug-1225-two-polls.md)
- [1240 to 1245, 1332 and 1421 to 1423: each connection of a page forgot the last](bug-1240-1241-1242-1243-1244-1245-1332-each-connection-forgot.md)
- [1247, 1424: the libraries' repeats](bug-1247-1424-libraries-misreported-repeats.md)
- [1248, 1254: a slow line passed for a dead door](bug-1248-1254-a-slow-line-passed-for-a-dead-door.md)
- [1249, 1250, 1252, 1255, 1420, 1449: pages and peers chose their doors by old news](bug-1249-1250-1252-1255-choosing-doors.md)
- [1251, 1246, 1324, 1327: a page passed for its key's peer](bug-1251-1246-1324-1327-a-page-passed-for-its-keys-peer.md)
- [1253, 1380, 1425, 1428: the visitor's page](bug-1253-1380-1425-1428-the-visitors-page.md)
- [1256, 1303, 1392: proxies and authorities](bug-1256-1303-1392-proxies-and-authorities.md)
- 1260, 1265, 1269, 1350, 1445 and 1446: [Cells that are born from a backup](bug-1260-1265-1269-1350-1445-1446-births-from-a-backup.md)
- 1261, 1264, 1267, 1274, 1444 and 1447: [Dormant cells were left behind](bug-1261-1264-1267-1274-1444-1447-stranded-dormant-cells.md)
- 1262, 1442 and 1443: [The backups of a successor](bug-1262-1442-1443-successors-backups.md)
- 1263, 1273, 1351 and 1448: [A restore lost something without asking](bug-1263-1273-1351-1448-restores-that-lose-unasked.md)
- 1266: [`refound --backup-only` dropped the moderators' inbox](bug-1266-inbox-of-a-large-successor.md)
- 1268 and 1272: [A folder of backups lost its best one](bug-1268-1272-order-of-backups.md)
- 1270: [Backups drove a lone voter into `--max-disk`](bug-1270-images-fill-the-disk.md)
- 1271: [A killed `refound --from` could not be repeated](bug-1271-killed-founding.md)
- [Bugs 1280 and 1397: the first action after a sail took a second](bug-1280-1397-actions-that-outran-their-avatar.md)
- [Bug 1282: with 13,500 cells, `status`, `doctor` and `backup` got no answer](bug-1282-status-longer-than-the-backlog.md)
- 1285: [A goodbye gave up before a newcomer had the cells](bug-1285-goodbye-to-a-newcomer.md)
- [Bug 1300: a letter that was repeated after the update arrived twice](bug-1300-letter-repeated-after-the-update.md)
- 1304 and 1362: [One cell that could not be replayed stopped a whole backup](bug-1304-1362-unreadable-cells.md)
- 1320: [A ban of a made-up key was taken for an undo or an approval](bug-1320-ruling-kinds.md)
- 1321, 1325: [A takeover undid confirmed orders](bug-1321-1325-takeover-undoes-orders.md)
- 1322: [A patch undid a deputy's, if its writer's peer had restarted](bug-1322-patch-after-a-restart.md)
- 1323, 1328: [`expel` and `unban` took a word for somebody else](bug-1323-1328-loose-matches.md)
- 1326: [An erased name stayed in the inbox and in backups](bug-1326-erased-name-stays.md)
- 1329, 1331: [A patch was taken in part, or let the Skyspire crumble](bug-1329-1331-patches.md)
- 1330: [A withdrawn long invite let strangers in](bug-1330-withdrawn-long-invite.md)
- 1333: [`--stolen` did not ban a stolen second founder](bug-1333-stolen-second-founder.md)
- 1344: [Two old disks went on without a voter who was in reach](bug-1344-a-slow-voter-in-reach.md)
- 1345: [`vouch` opened a disk that a friend had shown to be old](bug-1345-an-objector-was-not-stored.md)
- 1346: [`refound --from` ended a world whose only voter ran with the same key](bug-1346-same-key-running.md)
- 1348: [The retry of the last action was `unknown`](bug-1348-retry-of-the-last-action.md)
- 1349: [`join` started a folder whose avatar had moved](bug-1349-moved-folder-starts.md)
- 1360, 1361: [Halted voters were removed in turn, and erased their logs](bug-1360-1361-halted-voters.md)
- 1363: [A thaw set the island's clock back](bug-1363-a-thaws-clock.md)
- 1364: [`status` waited for voters who were online](bug-1364-status-during-a-thaw.md)
- 1381: [An item was given away unseen](bug-1381-an-offer-accepted-unseen.md)
- 1383, 1389, 1390: [The pages did not say whose or which world this is](bug-1383-1389-1390-whose-world-this-is.md)
- 1384 to 1387, 1391: [Phones, blocked storage and small untruths](bug-1384-1385-1386-1387-1391-phones-and-small-untruths.md)
- 1388, 1382: [A tab lost words, or sent them twice](bug-1388-1382-words-lost-or-sent-twice.md)
- 1394 and 1395: [Backups on a Mac's share, and after an update](bug-1394-1395-backups-after-an-update.md)
- [Bug 1394: UPnP's calls went to `HTTP_PROXY`](bug-1394-upnp-through-a-proxy.md)
- [Bug 1396: an update on a full disk left a folder that neither release could use](bug-1396-update-on-a-full-disk.md)
- 1398 and 1427: [A visitor found no door, though one had room](bug-1398-1427-visitor-finds-no-door.md)
- 1400, 1402, 1403: [One old disk, as a group shrank](bug-1400-1402-1403-the-last-demotions.md)
- 1426: [`act buy` picked a stall's takings](bug-1426-buying-takings.md)
- 1440, 1441: [Formats had changed under the versions of a release](bug-1440-1441-formats-of-one-version.md)
- 1460: [A rush's relief fled from its own copy](bug-1460-a-relief-flees-its-own-copy.md)
- [1500: a known key takes 5 s to play by a link whose maker has left](bug-1500-first-look-by-a-stale-link.md)
- 1510: [A player stays stopped after a thief's made-up rules are called off](bug-1510-too-old-is-for-good.md)
- [Bug U11: `status` reported a wait for a cell that saves](bug-u11-wait-for-a-cell-that-saves.md)
- U13: [Marbles' peers lost each other, in a test](bug-u13-marbles-peers-lose-each-other.md)
- 1347: [A laptop that stood in froze the first machine's islands](bug-1347-a-stand-in-froze-the-world.md)
- 1540: [One bit in a label hid a successor's backups](bug-1540-damaged-label.md)
- 1541 and 1545: [A second successor lost dormant cells, or their time](bug-1541-1545-dormant-cells-in-a-second-successor.md)
- 1542: [Nobody was told that dormant cells wait](bug-1542-sleeping-parents.md)
- 1543: [A founding on one backup ignored the chunks of a second](bug-1543-chunks-of-a-second-backup.md)
- 1544: [A backup that failed hid the damaged one before it](bug-1544-unfinished-backup-hides-damage.md)
- 1546: [A renamed backup lost its pin](bug-1546-renamed-backup.md)
- 1560: [After the update, a current disk of a pair was contested](bug-1560-update-after-a-power-cut.md)
- 1561 to 1564: [Sound folders that were locked for good](bug-1561-1562-1563-1564-sound-folders-locked.md)
- 1570: [A lifted ban locked an approved visitor out](bug-1570-a-lifted-ban-locked-a-visitor-out.md)
- [1571, 1620, 1621: `expel` overlooked a key's pages](bug-1571-1620-1621-expel-overlooked-pages.md)
- 1572: [A far visitor fell ever further behind, unmarked](bug-1572-a-far-visitor-fell-behind.md)
- 1580, 1581, 1583, 1586: [What "stolen" meant depended on a peer's past](bug-1580-1581-1583-1586-stolen-keys.md)
- 1582: [A file that was edited again undid a deputy's patch that took its first edit back](bug-1582-patch-undoes-a-revert.md)
- 1584: [`erase name` failed for a newcomer who waits for approval](bug-1584-erase-a-waiting-name.md)
- 1585, 1588: [`--stolen` was lost while a takeover was pending](bug-1585-1588-stolen-while-pending.md)
- 1630, 1631: [Two mends of old disks made sound cells wait](bug-1630-1631-waits-that-the-swarm-found.md)
- 1600 to 1604: [Four gaps in the mends of backups, and slow sails](bug-1600-1604-after-the-mends-of-backups.md)
- 1640 to 1647: [What a takeover revives, and what it leaves](bug-1640-1647-what-a-takeover-leaves.md)
