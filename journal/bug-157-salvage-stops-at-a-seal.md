# 157. One lost write hid the rest of a log from `new --from`

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** A sector in the middle of a log was as it had been a moment earlier. `new --from` said that 0 bytes could not be read, and lacked all 700 writings behind it. Losing the first sector cost the same.

**Cause.** Such a sector ends in a seal, which salvage took for the end. And only the header had the salt that every frame needs.

**Fix.** A seal with frames behind it is a hole. Every seal is followed by a copy of the header.

**Test.** `log::tests::a_lost_write_or_a_lost_header_costs_no_later_commit`.

**Cost.** 26 bytes with each commit, which the next overwrites.
