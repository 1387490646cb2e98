# The race detector aborted a test in virtual time

- **Found by:** a run of `.ci/run` on a loaded host.
- **Symptom:** The tests of `internal/transfer/mirror` ended with `ThreadSanitizer: CHECK failed: ... slot_locked`.
- **Cause:** In Go 1.26 the timers of a `synctest` bubble share one context of the race detector. A timer that is already due runs on its
  caller's thread, so two can use that context at once (Go issue 78156). Sixteen goroutines that wait for `time.After(0)` aborted
  3 of 3 runs on eight processors, and 0 of 3 on one. The failed run printed no stack, so that this was its cause is inferred.
- **Fix:** `testcheck.RunInBubble` runs every bubble on one processor. The mirror pool's tests in virtual time are no longer parallel.
  Their assertions are unchanged, and the race detector still checks them.
  The model tester `download` found that concurrent subtests restored the wrong processor count, so bubbles also take a lock.
- **Test:** `TestBubbleSurvivesConcurrentTimers`, with `-race`.
