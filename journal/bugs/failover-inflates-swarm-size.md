# A failover inflated the swarm's estimated size and the current online count

- **Found by:** the [upgrade checks](../upgrade-checks.md#two-errors-of-the-schedules).
- **Symptom:** 12 peers on one of three trackers counted as 36, and made cached copies. The origin's status showed 6 of 4 machines for seconds.
- **Cause:** A peer multiplied its tracker's count by the number of trackers. The status added results of different rounds of polls.
- **Fix:** Linked trackers exchange their counts, and report the sum as `swarm_size`. Multiplying by the number of live trackers would not do, because they can return before their peers do. While results are from several rounds, the status shows the last complete round.
- **Cost:** One small message a second on each link while the count changes. Trackers that cannot reach each other report only their own side. A peer or a tracker of 0.3.0 still multiplies. The status can lag by one round more.
- **Test:** `transfer/failover-does-not-start-caching.py`, `report/failover-counts-machine-once.py`.
