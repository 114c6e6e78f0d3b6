# 411. `recovery new` named the key before its file's name was durable

**Found by** a tester (a model) who read the code against what file systems promise.

**How it showed.** The file was synced, and its directory never. The loss of the name was modelled.

**Cause.** A missing sync.

**Fix.** The directory is synced before the key is named. If any step fails, the file is removed and no key is named.

**Cost.** One sync.

**Test.** `output::a_recovery_key_is_named_only_once_the_name_of_its_file_is_synced`.
