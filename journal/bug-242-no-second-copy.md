# 242. An old copy kept a member from making the one that counts

**Found by** a tester of admission, with an altered peer among real ones.

**Seen.** A former member had each of three friends keep a copy, by one harmless entry. Later she gave a false log to the one who had missed the last saved action.
He was elected, and the others took his image without a second copy. The action was lost.

**Cause.** The limit of bug 227: a member that has a copy in its seat makes none for a secondhand word. That copy lacks what was committed since.

**Fix.** A secondhand word costs a further copy whenever it replaces the log or its end (`host/orphans/precautions.rs`). Entries that only follow the log cost none.
A further copy is held like any other, but does not make the member's own word secondhand for another week. Otherwise friends who cannot bear each other out would do that to each other for ever.
Her first, harmless entry now also raises the alarm of bug 243.

**Test.** `forgeries::an_old_copy_does_not_keep_a_member_from_copying_its_log_before_a_misled_fellow_replaces_it` (gone since `4d398a33`).

**Cost.** A variant on disk. In the week after a newcomer whom nobody bears out, each image between such friends costs a copy, up to the four that a host keeps. Those count towards the limit of bug 223.

**Limit.** The action is kept on disk. It comes back into play only as bug 243 says.
