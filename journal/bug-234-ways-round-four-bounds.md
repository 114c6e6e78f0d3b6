# 234. Four bounds had a way round

**Found by** a tester of admission, with an altered peer among real ones.

| bound | the way round | fix | test, in `impositions::` |
| --- | --- | --- | --- |
| Waiting images (164) | An empty entry is 3 bytes when sent, and 48 in memory. Two images held 510 MB. | Entries weigh what they take in memory. | `an_image_of_a_million_empty_entries_…` |
| Copies for the expelled (165) | The expelled passed a seat's id to a caller, whose image was not charged. | Once anybody has been expelled, every image from a sender not known to be admitted is charged. | `the_expelled_have_no_more_copied_by_passing_…` |
| Long messages (183) | One who had passed for a lone host stayed a "known host" for as long as the route lasted. | It is one only while it may hand the cell on. Hearsay makes none of the expelled one. | `an_expelled_peer_that_once_passed_for_a_host_…` |
| Strangers named (166) | The holders in an offer or an image were dialled without charge. | They are charged to the same allowance, and beyond it the offer or image must be repeated. | `a_guest_has_only_a_few_dialled_by_naming_holders` |

**Cost.** An honest member's image that comes ahead of its lineage uses some of the 64 MB. A recruit that is told of over 120 strangers by one peer at once puts the further offers off.

**Left.**

- Images that lack nothing become replicas, which take memory as well as disk: 60 of 8 MB took over 1 GB. In a small world a friend's lost disk is refilled in just that way, with cells of any size, so no bound tells the two apart. Only an admitted peer can do it.
- The allowance counts names, not dials. A stranger that has been named is dialled again while claims keep its cell's search open: 640 dials in 30 s were seen, where 180 could be named.
  `a_guest_has_no_more_dialled_by_keeping_searches_open` is expected to fail.
