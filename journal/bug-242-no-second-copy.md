# 242. An old copy keeps a member from making the one that counts (open)

**Found by** a tester of admission, with an altered peer among real ones.

**Seen.** A former member had each of three friends keep a copy, by one harmless entry. Later she gave a false log to the one who had missed the last saved action.
He was elected, and the others took his image without a second copy. The action was lost.

**Cause.** The limit of bug 227: a member that has a copy in its seat makes none for a secondhand word. That copy lacks what was committed since.

**Why it is open.** A copy for every secondhand image would let honest friends fill each other's room, and so push out the copies that count. One further copy would only make the liar
do it twice. Neither was tried. A fix must tell an image that extends the log from one that replaces it, and a chain cannot show that (bug 225).

**Test.** `forgeries::an_old_copy_does_not_keep_a_member_from_copying_its_log_before_a_misled_fellow_replaces_it`, expected to fail.
