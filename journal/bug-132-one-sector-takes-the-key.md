# 132. One lost sector took every copy of the profile, or of the key

**Found by** a reader of the code, and shown by a developer.

**Cause.** The three copies lay side by side, in a few hundred bytes. And a sector that could not be read failed the read of the whole file.

**Fix.** The file has them twice, 4 KB apart, and is read sector by sector. The next start writes it afresh.

**Test.** `the_key_and_the_profile_survive_the_loss_of_any_sector` in `store/src/folder.rs`. It overwrites sectors. No test makes one unreadable.

**Cost.** One more block for each of the two files.
