# The reference storm's server bytes after 0.2.1

## Problem

With 100 peers and seed 9113, three alternating runs gave a median of 84.1 MB for 0.2.1 (f16bded) and 92.6 MB for commit 59ec1b5.

## Measurements

Neither commit counts server bytes by reason, but both report their bytes from spare mirror capacity. Six more runs of each, two at a time on an otherwise idle machine:

| | 0.2.1 | 59ec1b5 |
|---|---|---|
| Server MB | 62.9, 63.5, 68.0, 77.6, 79.7, 84.3 | 66.2, 67.3, 72.2, 92.3, 94.3, 96.4 |
| Mean; standard deviation | 72.7; 9.1 | 81.5; 14.3 |
| Spare mirror capacity, MB | 18.5 to 36.1; mean 27.3 | 16.8 to 46.6; mean 32.4 |
| The origin, MB | 32.7 to 36.8; mean 34.2 | 33.4 to 38.7; mean 36.4 |
| p50; p99, mean s | 19.9; 26.98 | 20.7; 26.86 |

- The simulator gives identical bytes for both commits on 12 seeds, so the scheduler and the source table decide alike.
- The runs fall roughly into two groups. Either the mirrors idle from about second 9 to second 19, or they stay busy. The peers' votes and pauses decide that,
  and 10 s of both mirrors are 25 MB. The spare bytes account for nearly all of the spread.
- In the simulator, changing the longest round trip from 145 to 156 ms moves the same trace between 86 and 103 MB.

## Conclusion

The difference of the means, 8.8 MB, is 1.3 standard errors, so these runs do not establish a regression. They do not exclude one either: both series
point the same way, and the p50 is 0.8 s higher in these runs, as it was 0.6 s higher in the first. If there is one, it is outside the simulated code, and the
mirror pool, which was rewritten between the commits, is the candidate. No cause was found by reading it.
A comparison of this seed's server bytes needs about 20 runs of each version to show 10%.
