# 480. `expel -hal- --yes` exited 0 and did nothing

**Found by** a tester (a model), on real processes.

**How it showed.** Help was printed, also by `report`, `withdraw`, `join` and `act paint`.

**Cause.** Any word that begins with `-h` was read as that flag.

**Fix.** In one place, for all commands: such a word is a usage error, and a command that takes free text has only `--help`. An invite that is pasted with a leading hyphen is taken.

**Cost.** `join -h` is a usage error.

**Test.** `acts::no_other_command_…` and `pasting::an_invite_may_be_pasted_…`.
