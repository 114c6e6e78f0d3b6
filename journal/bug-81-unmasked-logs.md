# Bug 81: players' bytes lay in every voter's log as they were written

**Found by** the review at `ac880b5`, as a suspect, and shown by a developer.

A player could have a virus's signature written to nine disks at once, and scanners might quarantine all nine logs, with every cell in them.

**Fix.** Each frame is masked with bytes that follow from the file's own random salt.

**Test.** `what_a_player_wrote_is_not_in_the_file_as_it_was_written`.

**Cost.** The log's format, and a short hash for every eight bytes. A log whose first sector is lost cannot be salvaged. Chunks and `copies/` are not masked: a scanner could still take one
page of a logbook from all of its hosts.
