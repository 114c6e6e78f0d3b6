# 900, 901. Two more stories passed by luck

**Found by** [a change to the timing of pings](unhurried-work.md), after which both failed.

## 900. A dial that opened only at one end hid a full router

A line came back at 250 kbit/s behind 4 s of queue, as in [751](bug-750-two-lucky-stories.md). The blind cut of the estimate waits for two handshakes' time in which no session opens.
But a dial opens at the dialler's end as soon as the answer is back, even if that took nearly 3 s and the other end gives up before the last flight comes. The peer counted 22 partners as up, and three counted it so.
Each such dial began the wait afresh, and the estimate stayed at 9,744 kbit/s for 46 s.

Now only a round trip under a second shows that the router has room, for a new session as for an old one. In the scene of `estimate::nor_if_a_few_of_its_sessions_have_opened` on 20 seeds, all partners were back after 15 to 22 s. Before, that took 17 to 56.
The new limit for old sessions alone left the worst seed as it was.

## 901. A rush could wait a second for its relief

A crowd's coordinator looks for a better one every second, and every 50 ms in a rush. A round that came just before the rush was recognised set the next for a second later, and nothing brought that forward.
In `rushes::a_rush_on_hosts_whose_lines_have_sagged_unseen_gets_a_strong_coordinator_and_nobody_waits_two_seconds`, seed 4, the recruit was invited after 1.7 s and not 0.5. A rush now brings the round forward.
