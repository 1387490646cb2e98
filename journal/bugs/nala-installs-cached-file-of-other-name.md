# nala installed a withdrawn package that apt had cached under another name

- **Found by:** a model tester.
- **Symptom:** If the version has an epoch and the mirror is down, the package was installed.
- **Cause:** nala tells the hook its own name for the file. That did not exist, and libapt then used the one in apt's cache.
- **Fix:** For a path that does not exist, the hook also checks apt's names for that version.
- **Cost:** One run of `apt-config` in that case, and in a chroot.
- **Test:** `withdrawal/nala-refuses-cached-package-with-other-file-name.py`
