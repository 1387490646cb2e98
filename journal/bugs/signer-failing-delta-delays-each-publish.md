# A delta whose build always fails delays each publish

- **Found by:** an earlier lead, which the model fixer `signer` measured.
- **Symptom:** With `--delta-timeout 4s` and every worker killed after 8 s, three publishes took 4.2 s each. With workers killed at once, they took at most 0.4 s.
- **Cause:** Each publish gives a failed build [one more attempt](swarm-brief-full-disk-loses-deltas.md), and waits for it as for any other, until the package is older than the retention.
- **Not changed:** It breaks no promise: D2 allows that wait, and the guide describes the attempt. Without the wait, every successful retry would need a generation of its own.
- **Test:** None.
