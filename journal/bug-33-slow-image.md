# 33: a majority elected for ever, behind a slow image

**Found by** the review at `ac880b5`.

**How it showed.** Two of three voters ran, and one needed an image that took over four seconds to send. They elected again and again, and saved nothing.

**Cause.** The coordinator commits nothing until the image has arrived, so it resigns. The image is then of an earlier epoch, and was dropped.

**Fix.** What is committed in an image holds in every later epoch, so a member that lacks it takes that part (`salvage` in `group/src/replication.rs`). The next coordinator finds
it caught up. More patience would only have moved the limit to a slower line.

**Test.** `a_majority_resumes_though_a_snapshot_takes_longer_than_an_epoch_lasts`.

**Cost.** None new. The elections go on until the first image has arrived, and each queues another.
