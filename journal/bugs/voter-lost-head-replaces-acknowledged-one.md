# A lost head replaced the archive that a restored origin had acknowledged

- **Found by:** the model tester `voter`.
- **Symptom:** After a joint restore and a publish, a returning peer moved the swarm to an older archive.
- **Cause:** An unchanged archive got no new generation. Also, restored backups of 0.2.0 looked like an upgrade, which prevents the jump of the generation for 30 days.
- **Fix:** If the generation is due to jump, an unchanged archive gets a new one. A restart cannot be told from a snapshot, so that also follows a restart of the only voter. The origin, not the trackers, assumes legacy peers after an upgrade, and not if its directory was copied after its last head. A legacy peer that no tracker knows then deletes its retired files early, which is the smaller harm.
- **Still open:** A joint restore within 30 days of a legacy peer's connection, or of an upgrade if the origin returns to a file system snapshot (`consensus-known-restore-repeats-generation.py`). Always jumping was tried, and deleted those peers' retired files. Two other rules were rejected without code. A jump below their retention of 32 still expires files early, adds up over restarts, and outranks only as many lost heads. Preferring the acknowledged head needs nodes to lower their generation, which earlier releases refuse. Jumping whenever the origin detects its own restore was rejected too: a move of the servers to new disks leaves the same evidence, and would make every legacy peer delete its retired files. A snapshot from before the first publish equals a new swarm in every byte and inode.
- **Test:** `e2e/scenarios/recovery/lost-head-never-replaces-acknowledged-one.py`, also with `--upgraded`; `TestUpgradedOriginAssumesLegacyPeersUnlessItIsRestored`
