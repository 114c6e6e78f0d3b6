# A host name was never found if each lookup took over three seconds

**Found by** a tester (a model). The first name server was down, and every answer of the second was dropped.

**Cause.** The searches had the same patience as the start, which must not wait.

**Fix.** Only the start has it now.

**Cost.** A round of the search lasts as long as its slowest name.

**Tests.** `names::tests::an_answer_that_comes_only_from_the_second_server_is_used`.
