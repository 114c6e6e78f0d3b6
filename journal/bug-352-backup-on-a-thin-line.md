# `backup` failed at 1 Mbit/s

Found by a tester, which is a model. Cells of an idle world were said not to answer.

**Cause.** Sixteen snapshots were asked for at once, and each again every second. Every repeat brought the whole cell.

**Fix.** At most 256 KiB of snapshots or chunks are awaited at once. A question is not repeated while earlier ones are being answered, and one that runs out while answers still come is put again. So a backup fetches at most that much in a round trip. A coordinator still answers each repeat that it gets.

**Test.** `collections::a_backup_is_whole_though_every_cell_comes_over_a_thin_line`.
