# A package upgrade extended an explicit `--archive-url`

- **Found by:** reading; reproduced by the model fixer `method`.
- **Symptom:** After an upgrade, `Archive-URLs` also had the origin and the mirrors of `swarm.toml`, which the administrator had left out (A2).
- **Cause:** `postinst` ran `apt enable` without `--archive-url`, which adds those servers.
- **Fix:** It passes the configured URLs, as it does after a removal. Sources of 0.1.0 have none, so they still get the servers of `swarm.toml`.
- **Cost:** A mirror that was added to `swarm.toml` needs `pkgswarm apt enable`; an upgrade no longer adds it.
- **Test:** `e2e/scenarios/packaging/upgrade-keeps-archive-urls.py`.
