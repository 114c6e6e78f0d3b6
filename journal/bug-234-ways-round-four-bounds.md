# 234. Four bounds had a way round

**Found by** a tester of admission, with an altered peer among real ones.

| bound | the way round | fix | test, in `impositions::` |
| --- | --- | --- | --- |
| Waiting images (164) | An empty entry is 3 bytes when sent, and 48 in memory. Two images held 510 MB. | Entries weigh what they take in memory. | `an_image_of_a_million_empty_entries_…` |
| Copies for the expelled (165) | The expelled passed a seat's id to a caller, whose image was not charged. | Once anybody has been expelled, every image from a sender not known to be admitted is charged. | `the_expelled_have_no_more_copied_by_passing_…` |
| Long messages (183) | One who had passed for a lone host stayed a "known host" for as long as the route lasted. | It is one only while it may hand the cell on. Hearsay makes none of the expelled one. | `an_expelled_peer_that_once_passed_for_a_host_…` |
| Strangers named (166) | The holders in an offer or an image were dialled without charge. | They are charged to the same allowance, and beyond it the offer or image must be repeated. | `a_guest_has_only_a_few_dialled_by_naming_holders` |

**Cost.** An honest member's image that comes ahead of its lineage uses some of the 64 MB. A recruit that is told of over 120 strangers by one peer at once puts the further offers off.

## Two more

**Strangers who had been named once were dialled again and again,** while claims kept their cell's search open: 640 dials in 30 s, where 180 could be named. The allowance counted names, and not questions.
While a claim is open, each question to one who has never answered is now charged to whoever named it: one a second, and sixty at once (`env/tellers.rs`). Test: `a_guest_has_no_more_dialled_by_keeping_searches_open`.
*Cost:* where one witness has named many dead voters, a claim may be proven later, or by the lookup.

**Images that lacked nothing became replicas without end:** 60 of 8 MB took up to 2 GB of memory. A friend's lost disk is refilled in just that way, so no bound on the sender tells the two apart. The victim's own replicas do:
images of a cell whose birth is missing from an ancestor that has a coordinator share 32 MB in one run (`host/unborn.rs`). Test: `a_guest_has_only_so_much_memory_filled_with_replicas_of_unborn_cells`.
*Cost:* a sleeping ancestor's log is replayed for each image. Once the room is used up, the image of a newborn cell waits until the ancestor has caught up.

**Limit.** The bound needs an ancestor that works and has never given up an end. And the liar is a voter of the few replicas that it does give, or of any cell that it has had born, with all that a lying voter can do.
