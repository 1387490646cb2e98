# A mirror without the four newest suites was never used

- **Found by:** a model-run [independent check](../independent-checks.md) of the removal of the mirrors' probe.
- **Symptom:** A mirror had only `stable`, of six suites. With the origin down, the peer answered 503 after 20 s for a package that this mirror had and listed.
- **Cause:** The pool requested the release files of the four suites that had changed last, and got four 404s. The probe had hidden that limit.
- **Fix:** A missing suite does not count toward the limit. Only suites that changed with or after the file are requested, and a proof is remembered.
- **Test:** `TestMirrorWithOnlyTheOldestSuiteIsUsed`.
