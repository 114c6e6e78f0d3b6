# 518. A writing for which there was no room was put down to haste

Found by a model as a lead, and then shown on real processes.

**How it showed.** A lone host whose `ancestors/` put it over its limit was told "too many actions are waiting".

**Cause.** `overloaded` has two causes, and its words named one.

**Fix.** They name both. This changes only words: a client still cannot tell the two apart, but by `status` at the full host.

**Test.** `limits::a_writing_for_which_an_old_world_leaves_no_room_…`, which failed before.
