# Where the time goes, at full size

**The question.** Among 40,000 real processes, how far is an action from its limit, what do the peers spend their time on, and why are the slowest actions slowest?

One machine cannot answer it. It carries about 1,000 real peers, among whom few are strangers, and the simulator needs over 90 GB for 40,000.
It takes 256 machines of eight cores, which is what carried that many [before](second-rung.md). The run is [three minutes](../results/peak-and-rush.toml) and not thirteen, to halve its cost.
