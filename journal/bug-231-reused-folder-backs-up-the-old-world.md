# Bug 231: a folder that is emptied by hand and used again backs up the old world's cells

**Found by** a tester, by reading.

**How it showed.** With `profile` and `log` deleted, `new` and `join` took the folder for an empty one. What was left in `copies/`, and any log that had been set aside, then counted as the new world's, in every backup that was made of the folder.

**The cause.** Only the profile says of which world a folder's cells are, and only the log was looked for.

**The fix.** A folder without a profile is refused while it has any of those, and the message names what to move out. Nothing is deleted, since it may be all that is left of the old world.

**The test.** `command_line::no_world_is_begun_beside_the_cells_that_another_has_left`.

**The cost.** Whoever joins the same world again in such a folder has to move them out too.
