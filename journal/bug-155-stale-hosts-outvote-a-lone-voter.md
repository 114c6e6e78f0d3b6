# Bug 155: two stale hosts keep a lone voter from recruiting

**Found by** the swarm, seed 2000400180. [suspects.md](suspects.md) had it with one such host, which does no lasting harm.

**How it showed.** Two members of a cell were away while all their fellows left for good, and the only vote went to a peer whom they had never known. The world then grew past nine again. With the two back, nobody
believed the true voter. It ran, but could not recruit, and other players were told to wait for the former voters.

**The cause.** A peer believes that somebody is a voter on the word of two who name each other. The stale hosts are two such, and the true voter has nobody to second it until it has recruited.

The hosts could not take its word either. They see the same in another past: the cell is frozen with its voters away, and a former member has made up a later roster from its copy of the log.

**The fix.** A signature tells the two apart. Whoever invites a recruit signs a *referral*, which names the roster that it has applied, and hands on those that led to its own seat (`peer/src/host/referrals.rs`).
A coordinator that meets a host whom its group has left behind shows them (and since [203](bug-203-stale-hosts-who-knew-neither.md), so does a member of a frozen group). If they lead to it from a member of that host's roster, and from no earlier time, the host is *defunct*, as if a fellow had told it of its removal.
That erases nothing and has nobody believed. The host only stops speaking against a later roster, and the lone voter must still find nobody else who does.

**The tests,** in `outages::`: `nor_do_two`, `nor_do_three_or_four` and `nor_do_they_after_the_vote_has_changed_hands_many_times_and_its_holder_has_restarted`.
`the_hosts_of_a_frozen_cell_do_not_give_way_to_a_former_member` is the other past.

**The cost.** A signature for each invitation. About 100 bytes for each generation of coordinators, and 3.3 KB at most, in an invitation and beside each replica. The wire and the disk have new versions.

## Seats that come by no invitation

Referrals at first began afresh with a thaw's founders and with a seat that is taken back, and hosts from before held out as they had.

- **A seat that is taken back** asks its fellows to refer it, at once and on each tour until it is confirmed. Any member's referrals will do: a host's roster either has that member, or is from before it came.
- **A thaw's founders** are chosen when the voters may all be gone, by any coordinator of the custodian. So a promiser refers a key that it makes for the purpose, and the key goes with its log's manifest: a *mandate*.
  Whoever wakes a founder signs with the best log's. The founders get the signature, and not the key.

*Tests,* in `referrals::`: `a_lone_voter_recruits_though_it_has_taken_its_seat_back` and `…_it_was_seated_by_a_thaw`, which were expected to fail, and `so_it_does_though_another_coordinator_of_the_custodian_ended_the_thaw`.

*Cost.* A signature for each promise and each call to a founder. A promise, and a thaw in its custodian's log, grow by 135 bytes and the promiser's referrals. A thaw counts as two generations. The wire, the disk and the rules have new versions.
Whoever has had a promise in a custodian's log can show a chain to the hosts of that roster, even once it has been expelled.

## What is left

Referrals reach back 32 generations, and no trimming lifts that. A host can trust only the signature of a member that it knew, so each roster that shares no member with the last needs one of its own.
Even a loop, in which one peer signs twice, is needed by the hosts of the time between its two seats.

They also count for nothing if one on the way was signed by a peer that the host knows to be expelled, for which it must have seen that one's lineage.
Hosts from before either break hold out as they did, until they are stopped for six minutes: `it_recruits_once_they_have_been_stopped_and_their_word_has_lapsed`.
`referrals::a_lone_voter_recruits_after_more_than_32_generations` is expected to fail. The story of the expelled signer passes: in four worlds the hosts refused such referrals, and the lone voter recruited all the same. Why was not traced.
