# Bug 494: a group stops waiting for a busy peer too soon, and goes over a quota

**Seen:** `providers::after_an_hour_of_churn_no_provider_has_more_than_a_third_of_any_group`, "after 4 minutes". Cell 105 had four
of its nine voters at one provider for 17 s. The test is right, and unchanged. The group went from eight voters to nine by an
ordinary repair, so `drop_spare` and the undo are not the cause.

**Cause:** p15 vanished at 222.4 s, and over a dozen groups invited p81 at once. Cell 105 lost it as a recruit, and took p85, over the
quota, only 2.2 s later. It should wait seven seconds for a busy peer. But `worth_waiting_for` heeded a refusal for just two, and
is asked when a poll *ends*. A peer that is left out of a poll as busy, and whose refusal lapses meanwhile, is neither asked nor
waited for. (The refusal is inferred from the times and the fix's effect: the trace does not show it.)

**Fix:** a peer of a listed provider is waited for if it has refused in the last ten seconds, still for four searches at most.
Cell 105 now recruits at 227.7 s, within its quota.

**Left:** the same race remains for peers that no table lists, so that worlds without a table keep their bytes and timing.
