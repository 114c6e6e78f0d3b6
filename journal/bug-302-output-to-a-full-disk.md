# 302. `key export > FILE` exited 0 on a full disk

**Found by** a tester (a model) who tried other projects' bug reports.

**How it showed.** The file had no key, and nothing was said. Every command did the same.

**Cause.** `print` dropped the error, and so did `--help`.

**Fix.** The first failed write is kept, and ends the command with a message and status 1. A closed pipe is no error, and `act` keeps its status. `key` also syncs its output if that is a file, and on Linux the file's directory. The launcher shows a key on its page, and writes no file for it.

**Cost.** Two syncs in `key export`.

**Test.** `output::on_a_full_disk_every_command_fails_but_act_which_says_what_became_of_the_action`.
