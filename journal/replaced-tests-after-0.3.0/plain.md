# Tests that changed with plain packages and late deltas

Two rules changed: `apt-get` gets plain packages only with `APT::Keep-Downloaded-Packages "false"`, and a plain package lies in `archives/partial`.

| Test | Change | Reason |
|---|---|---|
| `lib/plain.py` `create_swarm_machine`, `packaging/rolling-upgrade-serves-apt.py`, `history/archive.py`, the package storm | They set the option. | They test plain packages with `apt-get`. |
| `lib/plain.py` `describe_forms` | It sorts by the file's name instead of its path. | The two forms have different directories. |
| `plain/apt-get-keeps-package-for-rollback.py` | `keeps_downloads=True` | It tests the default. |
| `plain/installation-matches-stock-apt.py` | In the line `Preparing to unpack`, it ignores the directory and the suffix of the plain form. On apt 3 it expects no line `Fetched`. | dpkg prints the new path, and apt 3 counts no file with another name (`acquire-worker.cc`). |
| `plain/prefetch-keeps-plain-packages.py`, `withdrawn-package-is-refused.py`, `interrupted-dpkg-is-repaired-offline.py`, the package storm | They look for the file at its new path. | The location changed. |
| `plain/interrupted-dpkg-is-repaired-offline.py` | New: the variant `--apt-get`, and `--withdrawn` expects the file's deletion. | Stricter |
| `plain/other-requests-get-published-file.py` | New: the default of `apt-get`, and `-o Dir=`. | Stricter |
| `history/` | The recorder maps the new name to apt's, and lists `archives/partial`. The rule "a plain package is deleted after dpkg" checks both directories, and its planted violation is in the new one. | The rule would otherwise always hold. |
| `index/latedelta_test.go` | It compares the whole result of `DecodeLateDelta` instead of the ID. | That function replaces `ReadLateDeltaID`. |
| `retention/policy_test.go` | The fixture sets `IsLateDelta`. | The policy now calls it for all content. |
| `plain/other-requests-get-published-file.py` | Its mock gateway reads both pipelined requests before it answers the challenge. | The method closes the connection to a gateway without the key, so the mock missed the second request now and then. |
| Scripts of `delta/` and `plain/` | A further variant, `--late` | Late deltas are the default. The earlier cases are unchanged. |
