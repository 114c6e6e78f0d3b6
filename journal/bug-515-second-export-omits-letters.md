# 515. A second `key export` left the waiting letters behind

Found by a model as a lead, and then shown on real processes.

**How it showed.** A key with a waiting letter was imported, exported again before any join, and used in a third folder. The letter never arrived.

**Cause.** Imported letters lie under their world's label until a peer starts there. The export took only the outbox, and only from a folder with a world.

**Fix.** It takes the labelled ones too, with or without a world.

**Test.** `letters::letters_that_came_with_a_key_…`, which failed before.
