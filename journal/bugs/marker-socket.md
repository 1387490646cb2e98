# Any process could turn the peer off for apt

- **Found by:** the model tester `client`.
- **Symptom:** A container installed a withdrawn package after another process had bound the method's abstract socket.
  The journal had recorded the risk.
- **Cause:** The socket's existence alone counted.
- **Fix:** Its owner must have the method's user and process group.
- **Cost:** None.
- **Test:** `e2e/scenarios/apt/foreign-abstract-socket-is-ignored.py`.
