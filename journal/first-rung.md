# The first rung: 2,000 peers on machines that fail

**The question.** What does a peer cost on such a machine, and do the new commit paths survive real power cuts?

One machine cannot answer it. It has no tunnels between machines, which cost processor time, and it cannot lose power. Beside it: how long does one such
machine take to write its share of the full world, which is 14 GB?
