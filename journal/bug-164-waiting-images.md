# 164. A guest filled a friend's memory with images

**Found by** a tester of admission, with an altered peer among real ones.

**Seen.** A guest without a seat gave back seats that had never been lost: an image of 8 MB for each of 100 unborn cells, each with a chunk that never came.
The victim's memory went from 17 to 629 MB in a minute.

**Cause.** One image for each cell waited for its chunks, with no bound on their sum.

**Fix.** All waiting images share the room of two messages (then 32 MB), in which each image and each missing chunk also counts for something. Beyond that, whoever has sent most loses its latest.
That holds however the image came: for a lost seat, an offered one or a replica.

**Test.** `impositions::only_so_many_snapshots_wait_for_their_chunks_and_one_sender_crowds_out_no_other`.

**Cost.** An image that was dropped must be sent again.

**Left.** An image that lacks nothing becomes a replica. In a small world any admitted peer can so fill a friend's disk, as it can by offering seats, until it is expelled. SECURITY.md says so.
