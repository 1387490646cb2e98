# The workers of a prefetch and a client reached twice the limit

- **Found by:** a model, as a lead. The model fixer `workers` reproduced it.
- **Symptom:** A peer with one core ran two workers at once (D7).
- **Cause:** An awaited part counted only awaited parts, and the background workers kept their memory.
- **Fix:** The planner returns the running parts of as many background packages as necessary to the queue, and their jobs kill their workers.
- **Test:** `e2e/scenarios/delta/prefetch-respects-worker-limit.py`, `TestAwaitedPartPreemptsOneBackgroundPackage`
- **Cost:** The unfinished parts are rebuilt again. A killed worker at idle priority can take seconds to exit.
