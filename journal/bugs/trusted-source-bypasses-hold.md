# A source with trusted=yes bypassed a hold

- **Found by:** a model-run [independent check](../independent-checks.md).
- **Symptom:** On hold, apt installed a later version from an unlisted mirror with `trusted=yes`.
- **Cause:** The method refused `InRelease` and `Release` for their content. Such a source needs neither, so apt requested `Packages` without a hash. No list had a release file, so the hooks saw nothing.
- **Fix:** The method also refuses the indexes without a hash below the directory of a refused release file.
- **Not chosen:** A failure reason that aborts apt's transaction. apt has one only for `InRelease`.
- **Limit:** An unlisted source that has no release file at all has no identity.
- **Test:** `e2e/scenarios/withdrawal/hold-covers-every-transport.py --trusted`.
