# K66. Any invited peer reads everything

**Found by** a review of what a guest can do. **Not mended,** and no code was tried.

**Why no design with player-run cells can hide it all.** The brief has players' machines run each cell as a state machine. A host must read a satchel to apply a trade, and must know its fellows' addresses to reach them.
Any player may become a host, and with our placement one who draws keys can choose of what. Nor can anybody erase text from a copy that another person holds.

**Not covered.**

- Reading without a seat. Satchels and mailboxes could be kept from others than hosts, which in a large world would cost a reader two core-hours for each cell. Backups and audits rely on that reading today.
- Letters and reports. No rule reads their text, so they could be encrypted for the addressee or the moderators.
- Learning every address, and not only those of fellows and neighbours.
- Erased text in a backup that is made after the erasure. That is [mostly mended](bug-401-erased-text-in-backups.md).

**Test.** `unguarded::a_guest_without_a_seat_cannot_read_anothers_satchel` is expected to fail. It shows the first of those.
