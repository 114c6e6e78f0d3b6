# 472. A peek whose client had gone marked letters as shown

**Found by** a tester (a model), on real processes.

**How it showed.** A client closed during an outage. Its `peek` was answered to nobody, and four letters were then pushed out.

**Cause.** The inquiry outlived its client.

**Fix.** It ends with its client. An answer that waits for the disk marks nothing once its client has gone.

**Cost.** None.

**Test.** `letters::a_peek_whose_client_has_left_…`. The answer that waits for the disk has no test.
