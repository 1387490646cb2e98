# Where the time of a storm goes

One machine can time about 300 real peers, and production has 200,000. Two questions need separate machines:

1. Do the p99 wait and the offload of real processes follow the simulator from 1,000 peers to the largest size available?
2. Where does the time go at that size: to processors, disks and links, or to waiting for other nodes?
