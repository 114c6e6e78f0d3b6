# 441. `act unshare -hal-` exited 0 and did nothing

**Found by** a tester (a model), on real processes.

**How it showed.** Help was printed, and the player was still a keeper.

**Cause.** `share` and `unshare` had the `-h` that other verbs with free text lack.

**Fix.** They lack it too, and `offer --to` takes a name that begins with a hyphen.

**Cost.** Their help is at `act help share`.

**Test.** `acts::a_name_that_begins_like_the_help_flag_…`.
