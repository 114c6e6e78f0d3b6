# 1582. A file that was edited again undid a deputy's patch that took its first edit back

**Found by** a tester (a model), on real processes. It came with the fix of [1322](bug-1322-patch-after-a-restart.md).

**Cause.** A file names its tables by their content. Once those were back in force, that outweighed what the peer had since written from the file. Each patch also stored one more name, so the seventeenth from one file was refused.

**Fix.** What is stored under the name comes first. A new reading of the same tables gets another name, so it does not pass the old file. A patch renews its file's entry and adds none.

**Cost.** None. A file whose entry sixteen later readings have pushed out is still judged by its name alone.

**Tests.** `order_races::a_file_that_is_edited_again_…` and `one_file_can_be_edited_more_often_…`.
