# 420. `new --from` dropped `--sandbox`

**Found by** a tester, which is a model, on the real program.

**How it showed.** The new world was no sandbox, and nothing said so.

**Cause.** The flag was not passed on.

**Fix.** It is refused unless the copies are of a sandbox. To honour it would change islands that exist: each stores whether it is one, and has other nodes if so.

**Tests.** `inheritance::copies_of_an_ordinary_world_are_not_passed_off_as_a_sandbox`.

**Cost.** None.
