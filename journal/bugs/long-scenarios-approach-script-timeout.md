# Two long scenarios came close to the runner's timeout

- **Found by:** the model tester `mount`, and the stage times of CI.
- **Showed as:** The stage of the two long `aging-` scripts took 283 to 588 s, and the runner killed a script after 600 s. At a load above 200, a publish of the hard link script also exceeded the library's command timeout of 25 s.
- **Cause:** Both timeouts only end a hung run, and were chosen for small archives. Neither script checks a duration.
- **Fix:** The runner waits 25 minutes, and that publish has no timeout of its own. Workloads and assertions are unchanged.
- **Test:** `e2e/scenarios/export/export-survives-hard-link-limit.py`.
