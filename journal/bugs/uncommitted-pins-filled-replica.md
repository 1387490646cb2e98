# The pins of an uncommitted generation filled a replica for good

- **Found by:** the model tester `core2`.
- **Symptom:** After a publish whose commit failed, no publish that needed that space succeeded.
- **Cause:** Those pins have the failed generation, and the origin ended pins only up to its catalog's.
- **Fix:** After the fence that decides the failed generation, the origin ends pins up to the fence's ballot. The next reservation's number would not do: a lower generation that a minority has accepted can still be released if that reservation fails too.
- **Cost:** One fence and one manifest after such a failure. The pins of a swarm's first generation still stay until a commit, because there is no head to fence with.
- **Test:** `uncommitted-publish-frees-replica-space.py`, `TestPinsOfAFailedGenerationEndOnceItIsDecided`.
