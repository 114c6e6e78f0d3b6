# Bugs 1224, 1284 and 1393, which are open, and three that did not show

**Found by** testers (models), at `f4146539`. No fix was tried: each needs a design. The expected failures are in the stories' `open_limits`.

| | what the story shows | cause |
| --- | --- | --- |
| 1224 | Of three friends on 1 Mbit/s, one is always on. The others vanish 4 s apart. With 51 cells none freezes, and with 600 some do. | Read: each demotion is a job that waits for credit (`host/upkeep.rs`). More credit only moves the number of cells. |
| 1284 | Six friends keep eight writings of 16 KB open. In one run, 57 of 122 refusals as `overloaded` took over 2 s. | Read: the player holds back what is behind a long action, and refuses it only near its deadline (`player/actions.rs`). |
| 1393 | Most of 13 peers restart, and then two of the three open ones leave. A newcomer's invite does not name the third, and it never gets in. | In the story every peer's reach is `Unknown`, so an invite's five contacts are a blind choice. Keeping a proven reach over a restart may help. |

These have no new test.

- **575.** With only the host on a thin line, every cell had three voters after 60 s and nine after 105 s, though nothing grew for the first 30 s. The script puts all twelve on thin lines.
- **1379.** A crowd of 300 on poor lines, with 15% of the lines at 0.3 Mbit/s for 30 s, had a p99 of 1.2 s for ten seconds and then under 0.3 s, on two seeds.
  With 60 peers and 0.1 Mbit/s, actions were up to 19 s late during the sag, but not after it. The tester's scenario was not at hand.
- **1399.** When a third of the doors crashed under crowds of 70 to 280, visitors went on after 3 s at the median, and 4.3 s at worst. Up to 1.4% of the actions were unanswered.
