# The first machines after a publish waited for slow uplinks beside an idle origin

- **Found by:** a staggered storm of 120 real peers.
- **Symptom:** The first machines waited up to 20 times as long as their downlinks need for a large new package.
- **Cause:** The origin sent each piece once, to whoever asked first. Small new files also waited behind the large one at those few uplinks.
- **Fix:** [Seeds](../seeds.md), and an early supplement for a file that alone delays a wait.
- **Cost:** The origin sends seeds up to 0.9 further copies of such a package, and idle peers relay more. The journal entry has the figures.
- **Test:** `TestFirstMachinesOfAStaggeredStormFollowTheirBounds`, and `internal/transfer/scheduler/seed_test.go`
