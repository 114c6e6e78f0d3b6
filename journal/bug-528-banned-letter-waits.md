# 528. A banned player's letter waited with no cause, and arrived later

**Found by** a tester, which is a model.

**How it showed.** A letter written under a ban said only "Not delivered yet". It arrived when the ban was lifted.

**Cause.** The page refused a banned player's actions, but letters go through the outbox, which took the ban for a frozen mailbox.

**Fix.** A letter written while the page knows that its player is barred is refused with the reason, and its words go back to their field.
One that was already under way may have arrived, so it is not called refused. It goes on waiting, as cards do, and says why.

**Test.** "a banned player's letter comes back unsent…" in `letters.test.ts`.
