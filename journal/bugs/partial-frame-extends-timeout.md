# A partial frame extended a tracker connection's timeout

- **Found by:** a model-run [independent check](../independent-checks.md#cached-copies-standing-grants-and-late-deltas).
- **Symptom:** A tracker kept a client that fell silent inside a frame beyond the idle timeout of 130 s. A stream failed only after 260 s.
- **Cause:** `protodelim` ignores a failed `Peek` and reads again, and each read set a new deadline. Release 0.2.1 has the same code.
- **Fix:** A timeout closes the stream.
- **Test:** `TestPartialFrameDoesNotExtendTheIdleTimeout`.
