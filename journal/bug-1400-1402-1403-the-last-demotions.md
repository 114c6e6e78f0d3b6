# 1400, 1402, 1403. One old disk, as a group shrank

**Found by** a tester (a model), on real peers. Each lost saved writings with one old disk of a settled group.

**1400.** Ann demoted Bo, who went off before he heard that it was committed. She saved alone, and her disk went back to before the demotion. She took that entry from Bo's log, found herself perhaps the only voter, and opened after a poll.
A coordinator sends an entry while it writes it, so a current disk could lack it too, after a power cut.

*Fix.* That one entry is sent only once it is on the coordinator's disk. A disk that is shown it, and lacks it, is then contested.

**1402.** Ann logged the demotion and a writing, both were saved, and she lost power before her disk said so. Bo's disk went back. He lacked the demotion, so she [dropped it](bug-1010-two-machines-vote-alone.md), and the writing with it.

*Fix.* No action is logged behind that entry until it is applied, so dropping it loses none. A log of an earlier release that has actions there is left whole.

The tester's script has no scene since: it needs a `saved` while Ann's write is held up. The story sweeps the moment of the power cut instead.

**1403.** Ann demoted Cy. Bo heard that it was committed, and lost power. She undid it with Cy, and saved. Her disk went back to the three, fetched the pair from Bo, and went on with him after a poll, as one of a new pair may.

*Fix.* A rebooted member does not take a log with such a pair until the third has answered. So it waits for the third, as it did before the fetch, or for its owner's word.
The first fix took the log and [contested the disk](bug-1630-1631-waits-that-the-swarm-found.md), which froze sound cells.

None has a model of its own. All three only take steps away from the models that exist: a message is later, a proposal is not made, a replica waits.

**Cost.** One more sync in a pair's last change, and actions wait for that round trip. A voter that loses power just before a third's demotion reaches it now needs that third, or `vouch`.

**Tests.** `lone_votes::` among the group's stories, of which one cuts the power of a current disk at each moment of that change.
