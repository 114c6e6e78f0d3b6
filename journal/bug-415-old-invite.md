# 415. An old invite no longer started a peer once `ancestors/` was deleted

**Found by** a tester, which is a model, on the real program.

**How it showed.** A service's `join INVITE` was refused as being of another world.

**Cause.** Only that folder showed which worlds had been left.

**Fix.** Their ids are also in `ancestors.list`, beside it. A world that was left under an earlier release is not listed.

**Tests.** `a_folder_knows_which_worlds_it_has_left_once_their_files_are_deleted`, in `store/src/ancestors.rs`.

**Cost.** One more small file.
