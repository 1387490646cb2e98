# An apt test failed while it deleted the archive

- **Found by:** a full CI run, in `TestMachineWithHTTPSMakesNoClearTextRequestForAPackage`.
- **Symptom:** `unlinkat .../archive/.pkgswarm/objects: directory not empty`.
- **Cause:** After `roster add-mirror`, the origin writes `.pkgswarm/` in the background, as its log showed. The test deleted the archive meanwhile.
- **Fix:** `copyGeneration` repeats the removal, as the other tests' set-up does. No assertion changed.
- **Test:** That test.
