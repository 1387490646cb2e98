# The peer's copies filled the disk during an installation

- **Found by:** the model tester `client`.
- **Symptom:** dpkg stopped halfway with ENOSPC where stock apt succeeded.
- **Cause:** The peer stored each package after apt's check of the free space, without regard to what apt would write
  next.
- **Fix:** The method sends 8 times the size of apt's download as the required free space. Below it the peer stores
  nothing, unless the mirror fails. Prefetch follows the same rule. The factor is an estimate, because methods are not
  told the installed size: packages that unpack to over 6 times their size can still exhaust a nearly full disk.
- **Cost:** Machines with little space use their mirror. The first request waits 5 ms for apt's list. Status 507 is new.
- **Test:** `e2e/scenarios/apt/peer-leaves-space-for-install.py`.
