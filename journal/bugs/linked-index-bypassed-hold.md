# A linked index bypassed a hold

- **Found by:** an earlier model-run check, as a known limit.
- **Symptom:** A change of a `file:` mirror took effect without an update.
- **Cause:** apt links an uncompressed index instead of copying it.
- **Fix:** The hooks compare each linked index of a held suite with its release file. An unlisted source without a release file, or with a suite that the generation lacks, stays uncovered: nothing tells it from an unrelated repository.
- **Cost:** On hold, each hook hashes those indexes.
- **Test:** `e2e/scenarios/withdrawal/hold-covers-linked-index.py`
