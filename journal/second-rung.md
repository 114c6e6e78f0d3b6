# The second rung: `peak` on many machines

**The question.** Do the promises and the crowd hold at the brief's size: 40,000 real processes, and 200,000 cells of 2 MB?

One machine of 32 cores carries about 1,000 real peers, and the simulator no longer fits 40,000 of them with cells of that size. It also takes computing to be free, which a crowd's coordinator does not.

**The plan.** [The first rung](first-rung.md) says that about 28,000 fit on 250 machines of eight cores, but it ran another scenario on a costlier lab. So begin with a few machines, and find in short runs of `peak` how many peers
each can carry while under 75% busy. Then add the fewest machines that carry 40,000, or all 256 and as many peers as they carry.
