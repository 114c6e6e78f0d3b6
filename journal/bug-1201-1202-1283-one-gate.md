# 1201, 1202, 1283. Answers that went backward, and answers that never came

**Found by** testers (models), on real peers with no fault.

| | how it showed | cause |
| --- | --- | --- |
| 1201 | An `audit` was a few versions behind the events that its connection had had. | Audits were noted as shown, and never compared. |
| 1202 | With 60 events a second, a `peek` or `mailbox` of one's own island always failed. | Each answer was compared with what had been shown by its arrival, and events come a trip sooner than any host applies them. |
| 1283 | After 1,024 other islands, a `peek` showed an older version. | The table of what was shown dropped the oldest. |

Mending 1201 alone would have given audits 1202.

**Fix.** Every answer of a host passes `Shown::admit`, and the table has no cap but the world's size. An answer that is behind keeps a *place* in its client's queue, with what had been shown until then.
Later news waits behind that place, the question goes to the coordinator, and the new answer is put in among the waiting replies by its version.

| option | why not, or why |
| --- | --- |
| Compare with what was shown when the question was asked | The connection still sees a step back. |
| Roll the answer forward by the events since | It works for a view and a satchel. An audit's ledger cannot follow events, so there would be two mechanisms. |
| Keep a place for every question | Each poll of a mailbox would pause the events, also on a quiet island. |
| **Keep a place once an answer was behind** | Only a busy island pays. |

**Also.** A stale mark was meant to wait a second at most behind an answer, but that deadline was set only by replies that name a version, which a mark does not. It is now set by any.

**Cost.** The asking connection's events pause for a round trip to the coordinator, and a second at most. Other connections do not. A peer that has shown every cell of 200,000 keeps about 10 MB.

**Tests.** `shown::on_a_busy_island_every_question_is_answered_and_no_answer_goes_backward`, and `shown::tests::no_number_of_other_cells_makes_it_forget_one`. The testers' three scripts hold.
