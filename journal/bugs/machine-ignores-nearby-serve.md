# The first machine takes a package from the upstream beside a nearer `serve`

Open. No fix was built.

- **Found by:** the measurements of [upstream.md](../upstream.md).
- **Symptom:** The package crosses the link to the upstream twice, once for `serve` and once for the first machine.
- **Cause:** The upstream is the swarm's mirror, and P5 makes the origin the last resort after the mirrors. A peer does not know that this origin is nearer.
- **Options considered:**
  - Open the origin's session for every lease, as for a file with two downloaders. The origin's pacer starts at 0.5 MB/s, so the upstream would still send most of a package of 4 MB. Every archive's origin would pay.
  - Compare the servers' rates. That moves load from slow mirrors to the origin of every swarm, against the limits of server bytes.
  - A signed field that puts the origin first. It is right only where `serve` is nearer, so the operator must set it, and `roster remove-mirror` already has that effect.
- **Test:** `e2e/scenarios/serve/machine-prefers-nearby-serve.py`, an intermittent failure.
