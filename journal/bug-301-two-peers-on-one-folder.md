# 301. With `lock` deleted, two peers ran on one folder

**Found by** a tester (a model) who tried other projects' bug reports.

**How it showed.** Both gave the same versions of a cell to different actions.

**Cause.** The lock was on a file that can be unlinked.

**Fix.** On Linux and macOS the directory is locked too. On Windows the file is also held open without the right to delete it. The file is still locked, so this release and the last keep each other out. Only Linux was tried.

**Cost.** One more descriptor. A file system that cannot lock a directory has only the file, and so has a peer of the last release.

**Test.** `locks::a_folder_whose_lock_file_is_deleted_or_replaced_is_still_in_use`.
