# 434 and K46. At `--max-disk` a lone voter ended up saving nothing

**Found by** a tester (a model), who sailed and chatted on after writings were refused.

**Cause.** New cells and their chat counted as free, so the log grew into the store's wall.

**Fix.** The coordinator of one or two voters refuses a crossing into a new cell once it is 1 MB beyond its room, and at first any crossing at 3 MB, which [trapped players](bug-490-max-disk-traps-the-player.md). The tester's script holds: 417 cells, and then sails are `overloaded`.

**Cost.** Those refusals. In that run the log also met the wall between compactions, and paused for 0.4 s.

**Left.** One of two who does not coordinate has no say in new cells. A needed voter that lacks more than its limit holds cannot vote without breaking the limit or promise 1:
`full_voters::a_cell_goes_on_with_a_needed_voter_…` is expected to fail. That does not excuse one whose lack would fit between the brim and the wall, for which nothing was tried.

**Test.** `full_voters::a_lone_voter_without_room_…`, which failed before.
