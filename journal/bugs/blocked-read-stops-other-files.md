# Blocked reads of one file stopped all reads

- **Found by:** the model tester `history`.
- **Symptom:** With 64 requests for a file whose open blocks, no other file was served.
- **Cause:** Each held one of the store's 64 read slots.
- **Fix:** One file takes at most 8. **Open:** a blocked rename or sync still stops the other commits. A second commit group could run beside it, but two groups that sync the same directory can take each other's error, and a rename that blocks in the kernel holds both directories' locks anyway.
- **Cost:** A map lookup for each read.
- **Test:** `blocked-read-stops-only-its-file.py`
