# One mirror could hang `withdraw`, a publish and a peer

- **Found by:** the model tester `core2`.
- **Symptom:** After status 101, every query of the mirrors waited until the mirror closed the connection. A state of zeros at 3 kB/s delayed each roster change by 87 s.
- **Cause:** net/http returns the raw connection as the body of 101, which no context cancels, and the client drained it. Unverified bytes extended the servers' timeouts.
- **Fix:** That body is closed at once. The origin and the trackers give mirrors a fixed timeout. A peer keeps the extension, because its link may be slow, and no request waits for it.
- **Cost:** A server whose link to a mirror cannot carry the state within the timeout ignores that mirror's state.
- **Test:** `mirror-response-does-not-block-commands.py`
