# The floors of `node`

**Problem.** 47 of its files imported each other in one circle. The engine took its words, its client type and its printing from `cli`, `backup` held two commands that start a peer, and one of those imported the launcher.

**Options.** A crate for each floor would have the compiler keep the order, but moves every file and makes much public. Three folders would move nearly as many, while others were editing them.
Chosen: the modules stay at the top, in a list that the test for `peer`'s modules also checks. Twelve files moved.

**What had to be split.** `words` lies below `sockets`, whose errors name settings, and `reports` above, since it asks about the machine's network. The command line hands `join` the launcher's search for an old folder.
`cli` exports what it did before.
