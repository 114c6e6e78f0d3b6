# The `raft` crate stays, behind one module

**The problem.** 93 lines in `group` named the crate's types or reached into its fields, spread over eleven files. Nobody could say what an
upgrade would break, and the group's rules were about to change.

| | lines |
| --- | --- |
| What we use of the crate, without comments, blank lines or tests | 3,700 |
| `group` before | 3,170 |
| `group` with the crate behind `node/` | 3,380, of which `node/` is 570 |
| `group` with a Raft of our own | Not built. It would replace those 570 with votes, appends, log matching, commit and flow control: we guess 700 to 900. |

So ours would be no smaller, and the model checks are of the rules, not of the code that would carry them out. The crate stays.

`node/mod.rs` offers about forty methods in our own types, and sets apart the dozen that set fields which the crate does not mean to be set.
A test fails if any other file names the crate. A week and `mayhem` had the same digests before and after, so nothing else changed.

The first thing that it made easy to see was a trap. A member that has been away has a window full of lost appends, and the crate frees
one for each heartbeat, so it took 27 s to be sent anything. That hardly mattered while the absent were removed.
