# Three downloads passed a withdrawal that the stopped peer had missed

- **Found by:** a model-run [independent check](../independent-checks.md) of 22 apt commands on 7 kinds of source.
- **Symptom:** While the peer was stopped, apt delivered a file that was withdrawn meanwhile, although every server answered.

| Case | Cause | Fix |
|---|---|---|
| apt's only source is a local copy, or is outside `Archive-URLs` | Without a source of the archive, the query asked no server, not even the trackers. | It always asks the trackers, the origin and the replicas. |
| `apt-get download` in a directory named `partial` | The method took it for apt's cache, and left the query to a hook that does not run. | It compares with the cache's path. The script requires `archives/partial`. |
| An unprivileged download under a low `ulimit`, with a full `/tmp` | The script could create a directory there, but no file. | It uses the first of the cache, `/dev/shm`, `TMPDIR` and the working directory that has room. |

- **Cost:** With a stopped peer and a network that drops packets, an installation without a source of the archive now waits up to 4 s, as others do.
- **Test:** `e2e/scenarios/withdrawal/missed-withdrawal-covers-every-download.py --partial --full-tmp`.
