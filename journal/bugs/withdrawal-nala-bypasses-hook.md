# nala installed withdrawn packages, and hung in large installations

- **Found by:** the model tester `client`.
- **Symptom:** nala installed a withdrawn package among 800 others, by a downgrade, and as `./FILE.deb` or a URL. With 1,600 packages it hung before dpkg.
- **Cause:** nala runs the hook itself. Its pipe is non-blocking, so `cat` ended with `EAGAIN`, which the hook ignored. It names no path for a downgrade or a reinstallation, and runs `dpkg -i` for its arguments without naming them.
- **Fix:** The hook repeats `cat` until the end of the input, and fails if it cannot read that or hash a file. For an action without a path it checks the file in apt's cache. It also checks the packages in the frontend's command line, from `/proc`.
  A `pre-invoke` hook of dpkg was rejected, because it would change `dpkg -i` too.
- **Cost:** nala reaches dpkg with 1,600 packages after 4 s, and after 3 s without pkgswarm (one run).
- **Tests:** `e2e/scenarios/withdrawal/nala-refuses-withdrawn-package.py`, `nala-refuses-withdrawn-argument.py`, `nala-large-installation-ends.py`.
