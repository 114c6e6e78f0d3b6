# 279. A cell stays at four voters among thirty running peers

**Found by** the swarm, at seed 2002200012. **No peer can mend it,** and the swarm was wrong to demand recovery without the DHT.

**How it showed.** "cell 0 has only 4 voters that run with its data". There is no rendezvous.

**The cause.** The four were the only members left, and all were hidden. The other 26 were newcomers, who knew only each other. After a mass logoff two open members remained, and a partition let nothing through to them
from 49.8 s on. The first of the newcomers came at 50.8 s, with an invite that named both. They left for good at 60.9 s and 80.7 s, and the partition ended at 81.8 s.

**Why no peer can mend it.** An invite is made before its guest has an address, so no member can call first. A router lets in only those whom its peer has called. So the first packet must reach an open peer
that is in touch with the members, and there was none at any moment since the first newcomer came. The same holds for the shrunk scenario of [278](bug-278-newcomers-outside-routers.md), whose only open member had quit 11 s before.
What is left is a meeting place outside the world, as in [235](bug-235-no-open-peer-left-to-call.md).

**What changed.** The swarm gives such a world the model of the DHT, and still demands the whole recovery (`swarm/src/shut_out.rs`). One moment at which any open peer could be called forfeits that, even if that peer was paused,
leaving, turned away or in no invite.

**Tests.** Both scenarios recover. `shut_out::tests::but_not_if_one_could_be_for_a_moment_or_can_be_now` has five near cases that still count.
`routers::a_newcomer_gets_into_a_world_with_no_open_member_without_the_dht` is expected to fail, and `it_gets_in_by_the_dht_or_once_an_open_member_can_be_called` passes.
