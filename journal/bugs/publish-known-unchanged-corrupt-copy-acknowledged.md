# A publish acknowledges an unchanged file whose stored copy has rotted

- **Found by:** the model tester `publish`.
- **Symptom:** The copy rots after its import, a later publish exits 0, and the archive is deleted before any verification. The file is then lost.
- **Cause:** Without `--verify`, a publish does not read the copies of unchanged files.
- **Fix:** None. The copy was verified and durable when it was imported, and the disk then changed it. Reading the whole store in each publish would pass the script, but not remove the loss: the same bit can flip just after that read, and no node has a second copy. The publishing guide of 0.2.0 promises a verification when a piece is sent, daily, and with `--verify`, which is that full read. Each of the three repairs the copy while the archive has the file, and no wrong byte is sent.
- **Test:** `e2e/scenarios/publish-corrupt-unchanged-copy-is-repaired.py` passes. `publish-known-unchanged-corrupt-copy-acknowledged.py` is expected to fail.
