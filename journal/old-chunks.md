# A successor's chunks come from the old world's folders

**The problem.** A successor's cells are born on its founder's peer, and every recruit fetched them from there. 400 GB take 89 hours through a home's uplink, though each follower still has its share under `ancestors/`.

| option | verdict |
| --- | --- |
| Link the old chunks into the new folder at the start. | No. They would be spare, and erased within an hour. And cells have new keys, so among many a peer is hardly ever recruited for a cell that it hosted. |
| Give a successor's cells their old keys, so that the same peers host them. | No. The key comes of the world's secret. It would need a new field in every invite, and successors that exist would differ. |
| The founder fetches from the old hosts. | It has the chunks already. Its uplink is what is short. |
| A recruit looks up the cell's old key, and asks those who are near it. | Taken (`chunks/ancestor.rs`). Peers have the same place in both overlays, and no message is new. |

The shell reads a chunk from the old folder if the new one lacks it. So a peer serves what it does not list, and finds its own.
A copy goes round the holders only while the founder is one of them, and returns to them once nothing has come for three seconds.

## Measured

In the scene of `archives::followers_take_a_successors_chunks…`: 13 real peers, six cells with 3.6 MB of pages, and no `copies/`. The figure is all that the founder sent as copies and views until every group was whole.
It was 0.6 MB in one run, and 0.4 to 3.2 MB in ten runs on an overloaded machine, so [the test no longer bounds it](changed-tests.md#races-in-real-time).

## Wrong guesses

- That the detour is needed only while a cell has one or two holders. The later recruits then took a third to an eighth of each copy from the founder, which adds up to a whole one. The test failed in one run of two.

## What is left

A newcomer has no old world, so it knows no old key, and fetches from the holders. So does a follower whose cell's old hosts have yet to follow.
