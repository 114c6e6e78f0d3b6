# Bug 39: one unreadable chunk blocked all reads

**Found by** the review at `ac880b5`.

**How it showed.** Opening one chunk failed, as for a file that a virus scanner holds. Soon no chunk was served.

**Cause.** The store tried the read again for ever, and its readers filled the peer's one table of reads.

**Fix.** A read always ends: a file that cannot be opened reads as missing, and is left alone. The peer fetches the chunk from others, and if nobody has it, looks at the file again with each try.
Reads that wait for a chunk to be *written* are counted apart, since such a file may not be replaceable either.

**Test.** In `store`, `a_chunk_that_cannot_be_opened_reads_as_missing_and_is_left_alone`.

**Cost.** A passing error costs a fetch of that chunk.
