# 338. A failed `refound` left the old world unable to save

**Found by** a tester, which is a model, on the real program.

**How it showed.** The command ran out of room for the new log. The old world came back as a copy, for good.

**Cause.** Writing the new log replaced the anchor that the old log names, before the step that decides.

**Fix.** The new anchor takes the other of the two names, and the old one stays until the folder is next opened. Also, an error after the profile had been replaced was reported as a failure though the folder had moved. The profile is now made durable again, and the command succeeds if that does.

**Tests.** `a_world_that_is_gone_back_to_after_its_successors_log_was_written_is_no_copy`, in `store/src/ancestors.rs`.

**Cost.** The old log is read once more.
