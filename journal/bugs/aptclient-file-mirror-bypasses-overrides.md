# A `file:` entry of a mirror list ends a hold, and delivers a withdrawn file

- **Found by:** the model tester `aptclient`.
- **Status:** Open. Release 0.2.0 has it too.
- **Symptom:** On hold and without lists, apt took the newest generation from the `file:` entry. `apt-get download` copied a withdrawn package
  from it. The hook still refuses to install that package.
- **Cause:** pkgswarm wraps only the `http` and `https` methods, and apt tries a list's next entry after every failure.
- **Failed attempt:** The method answered with a warning and `201 URI Done` for an empty file instead of a failure. apt 2.6 then stopped,
  but with a misleading "Hash Sum mismatch" or "NOSPLIT". apt 3 continued with the `file:` entry. If that entry comes first, neither
  version asks pkgswarm at all. The attempt was undone.
- **Not tried:** A wrapper of apt's `file` method. It would take part in every local installation and in reading every local mirror list.
- **Test:** `e2e/scenarios/withdrawal/file-mirror-obeys-overrides.py` and its variant, as expected failures.
