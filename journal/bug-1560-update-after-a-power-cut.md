# 1560. After the update, a current disk of a pair was contested

**Found by** a tester (a model), on real peers. It was a regression, from the [mend of 1400](bug-1400-1402-1403-the-last-demotions.md).

**How it showed.** On the release before, Bo quit. Ann sent him his demotion, and lost power before it was on her disk. Both updated. Her folder was then contested, with Bo as its objector, so `vouch` was refused.

**Cause.** A disk that lacks that entry is taken for old, because the entry is written before it is sent. Earlier releases sent it first.

| option | |
| --- | --- |
| Spare a folder that has no serial yet | Not built. One start without Bo gives it a serial, if it votes alone in another cell. The next start would lock it. |
| Contest it, and let `vouch` open it | Not built. It loses nothing, but a power cut and an update would need the owner's word, where they needed none before. |
| **Spare the entry if an earlier release logged it** | Chosen. |

**Fix.** At its first start after the update, a folder stores the epoch of each group of one or two. No coordinator keeps its epoch across a restart, so an uncommitted demotion of that epoch or an earlier one is the earlier release's, and casts no doubt.
Every demotion that this release logs is of a later epoch, and counts as before. No model was changed: for those epochs the rule is the one from before 1400.

**Cost.** One record, written once. No message changes.

**Left: 1610.** A disk that goes back to just before an *earlier release's* demotion is byte for byte the disk of that power cut, and so is Bo's. It opens, as it did in that release.
That holds also if Ann updated in between and saved more, unless somebody in reach has a serial of hers or has seen that play.

**Tests.** `updated_pairs::` among the simulator's stories. 1610 is its expected failure.
