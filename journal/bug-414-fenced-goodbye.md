# 414. Quitting a fenced peer logged out the machine that played

**Found by** a tester of the clients (a model), on real processes.

**How it showed.** The cell committed `left`, and the new machine's saved offer was gone.

**Cause.** A goodbye named no login.

**Fix.** It names its login, and ends no other. One from the last release counts only from the address in the session record. A peer that knows itself fenced sends none.

**Cost.** About ten bytes.

**Test.** `two_machines::the_old_machines_goodbye_does_not_log_the_new_one_out`.
