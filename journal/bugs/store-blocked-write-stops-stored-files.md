# A blocked write stopped answers for stored files

- **Found by:** the model tester `store`.
- **Symptom:** On a frozen file system the second request of a connection got no answer.
- **Cause:** Releasing a file wrote its access time on the connection's goroutine.
- **Fix:** Access times are written in the background.
- **Cost:** A crash loses the latest access times.
- **Test:** `e2e/scenarios/store/stored-files-are-served-during-blocked-write.py`.
