# 1460. A rush's relief fled from its own copy

**Found by** `handovers::it_goes_to_nobody_who_is_short_of_processor_time`, which failed once other mends had shifted its timing. The island changed hands twice: to a relief with 9.6 Mbit/s, and 2.3 s later to one with 10.1.

**Cause** (traced). The relief recruited an equal line for the crowd. A recruit's copy counts as spare capacity, so the queue behind it looked like a housemate's upload: 245 ms of delay with 4.3 Mbit/s to spare.
That is excused only while a much stronger recruit is coming. So the coordinator took itself to be in trouble, and handed over at once.

**A wrong guess.** We first thought that a strong but starved voter had ended the holding out. Leaving such voters out changed no run.

**Fix.** During a rush, only a probe's finding counts as somebody else's upload.

**Cost.** A real upload that begins during a rush is fled from once a probe has got through, and not before.

**Left.** On seed 6 of the same story the cell first goes to a host with 2 Mbit/s, and to the relief 3.4 s later. That is not traced. Seeds 1 to 5 change hands once.

**Test.** That story, unchanged.
