# A pipelined `Packages` was older than the `Release` before it

- **Found by:** the model tester `history`.
- **Symptom:** A publish during an earlier response caused it.
- **Cause:** Mutable paths were resolved on arrival, and release files in their turn.
- **Fix:** A mutable path is opened again if the generation has changed before its turn. Opening all of them in turn failed the tests of concurrent fetches.
- **Cost:** None without a switch.
- **Test:** `pipelined-responses-never-go-back.py`
