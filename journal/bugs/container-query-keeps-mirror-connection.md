# The query for withdrawals kept a connection to the mirror open

- **Found by:** the model tester `container`. It was a regression from [the repetition with credentials](dpkghook-query-misses-reachable-withdrawal.md).
- **Symptom:** The peer is stopped, and the mirror needs the password in `auth.conf` and allows one connection for each client. `apt-get download` and `--download-only` failed with 503 (G1, A3).
- **Cause:** The query repeated its request through `redirectStocks`, which it does not interrupt. That connection stayed open while another stock method requested the package.
- **Fix:** For these commands the method starts `queryStocks` before it drops its privileges, and the query interrupts them. `fetchFile` also interrupts the refused method before the repetition.
  The packages' own stock method was not used, because a hung request for the state would delay them.
- **Cost:** With credential files, two more processes for each method of a command that only downloads. An update or installation starts none.
- **Limits:** The method recognizes these commands by apt's option and command line. Another program that downloads outside apt's cache through libapt still uses `redirectStocks`; that was not tested.
- **Test:** `e2e/scenarios/withdrawal/query-closes-mirror-connection.py`.
