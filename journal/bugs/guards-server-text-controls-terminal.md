# A server's text reached root's terminal

- **Found by:** the model testers `guards` and `boundary`.
- **Symptom:** The name in a server's certificate put escape sequences and a false finding into the output of `doctor` and `status`. By the code, the `join` command that `serve` prints had an unquoted URL, and a symbolic link as `control.sock` directed root's commands to another socket.
- **Cause:** `doctor` escaped nothing, and `status` kept the newlines within values.
- **Fix:** Each line of `doctor` and each value of `status` is escaped. The URL is quoted for the shell. The control socket is opened with `O_NOFOLLOW`.
- **Cost:** None.
- **Tests:** `e2e/scenarios/serve/doctor-escapes-text-of-upstream.py`; `TestQuotedWordIsLiteralInShell`, `TestCallFollowsNoSymbolicLink`.
- **Also:** under a low `ulimit`, the scripts printed a reason from the peer's `apt-withdrawn` as it was. They omit one with a control character (`e2e/scenarios/withdrawal/saved-reason-cannot-control-terminal.py`).
