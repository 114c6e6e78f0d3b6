# 162. A log with one unreadable sector was neither set aside nor salvaged

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** With one sector giving an I/O error, `run` and `new --from` both failed for good. After renaming the log by hand, 561 of 700 writings were dropped under "0 bytes cannot be read".

**Cause.** Only wrong bytes counted as damage. Salvage took a failed read for the end of the file.

**Fix.** If the same sectors fail twice, a second apart, while others can be read, the log is damaged. Salvage reads it sector by sector (`store/src/medium.rs`). A disk that reads nothing at all still stops the start, and nothing is changed.

**Test.** `log::tests::a_sector_that_cannot_be_read_is_damage_and_costs_only_its_own_commits`.

**Cost.** One second, at such a start. Salvage holds the whole file in memory.
