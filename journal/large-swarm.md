# Thousands of real peers, with a restart of all trackers

**Question.** Does every upgrade finish in the expected time at the largest size that gives valid times, and does a restart of all trackers
at the peak keep the servers within 1.5 times their fault-free bytes? One machine can time about 300 peers.
