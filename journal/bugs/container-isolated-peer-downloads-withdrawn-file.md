# With an isolated peer, a mere download delivered a withdrawn package

- **Found by:** the model tester `container`; the stored and the unknown package were reproduced by the model fixer `query`.
- **Status:** Fixed unless the peer has the file, which is a known issue.
- **Symptom:** The peer has missed a withdrawal and reaches no server, while apt's mirror has it. The hook refused an installation, but `apt-get download` and `--download-only` succeeded (R8).
- **Cause:** The method made its query only if the peer did not answer.
- **Fix:** When the peer first declines a file that the hook will not see, the method asks the peer whether it is current, as the hook does. If it is not, or is cut off, the query runs, limited to the source timeout.
- **Cost:** With the state directory, at most one more request to the gateway for each method of such a command. With an isolated peer, the origin and the mirror get one more request,
  and a silent origin adds 0.8 s to the peer's own 0.8 s, which exceeds A4 and is a known issue. Updates and installations are unchanged.
- **Limits:** If a peer that answers for files does not answer that question within 1 s, no query runs, so that a busy peer causes no request to the servers. The hook still checks the installation.
- **Failed attempt:** The same check before a stored copy refused it, but `laptop-route-change-delays-stored-package.py` then measured a delay of 1.6 s, where it requires less than 1 s. It was undone.
  Starting the query before the peer answers could overlap both waits, but would send requests to the servers whenever a peer is busy; that was not tried.
- **Test:** `e2e/scenarios/withdrawal/isolated-peer-refuses-withdrawn-file.py`, also with `--unknown`. `--stored` and `container-isolated-peer-delays-download.py` are expected failures.
