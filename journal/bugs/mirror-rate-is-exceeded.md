# A signed mirror rate can be exceeded (open)

- **Found by:** a model review of the documents and the code.
- **Symptom:** Found by reading; not reproduced.
- **Cause:** An unlimited grant survives later limited ones during a wait. A mirror without `Range` or piece hash lists sends a whole file for a granted range.
- **Fix:** None yet.
- **Test:** none.
