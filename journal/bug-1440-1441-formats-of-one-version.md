# 1440, 1441. Formats had changed under the versions of a release

**Found by** reading the records of the formats against those of `f4146539`, and at the same time by a tester (a model) on real peers.

**How it showed.** A world of `f4146539` with one letter in a log was unreadable after the update (1440). And the two programs shook hands as protocol 24, and misread each other's messages (1441).

**Cause.** A logged post had gained a field while rules 20 and protocol 24 were unreleased. `f4146539`, which lacks that field, then became the release.

**Fix.** The protocol is 25, the disk format 20, and the rules 21, which are the new base. The old form of a post is `Command::OldPost`, and applies as it did.

**Cost.** The two releases do not talk to each other, so those who update first wait for the rest.

**Tests.** `releases_files::so_do_those_of_disk_format_19` has a letter that no checkpoint holds. `a_log_of_rules_20_comes_to_the_bytes_that_it_did` and its twin in `rules` have the hashes that the release recorded.
