# `chmod -R` before an upgrade made the folder a copy for good

**Found by** a tester (a model). A folder of disk format 16 never opened after `chmod -R` or `cp -al`.

**Cause.** Its anchor has no birth time, so it was known by its change time. So is any on a file system without birth times (half of K41).

**Fix.** Such a file that has its inode, and was neither made nor written since, only makes the folder [suspect](bug-412-chmod-makes-a-copy.md). It cannot simply pass, since a restore into the old files looks the same.

**Cost.** Without mark and counter it takes one `vouch`. FAT, which numbers its files afresh, is not mended.

**Tests.** `guard::tests::an_anchor_without_an_origin_…`.
