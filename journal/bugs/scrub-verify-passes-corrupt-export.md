# `verify` passed a corrupt export that was ahead of the catalog, and a damaged state lowered its generation

- **Found by:** the model tester `scrub`.
- **Symptom:** After a restore of a held state, `verify` left a corrupt retired package or piece hash list. A flipped bit in `.pkgswarm/state` took the export from generation 5 to 1.
- **Cause:** Only the paths in the head's lists were read. An invalid state counted as the tree of another swarm.
- **Fix:** `.pkgswarm/export-swarm` names the swarm, so the marker can give the generation if the state is invalid. An unlisted file is checked against its name, its link into the store, or the catalog's record of equal size. A corrupt state is deleted. `verify` fails for a package without a known hash.
- **Cost:** That file. Until the peer catches up, `verify` also fails for an intact package that no index lists.
- **Test:** `e2e/scenarios/export/verify-detects-corrupt-export.py`, also with `--hash-list` and `--state`.
- **Not covered:** a tree of an earlier release gets that file with its first refresh.
