# A removed tracker confirmed old heads, and a replaced only voter still committed

- **Found by:** the model tester `publish`; the case after an origin restart by a review of the fix.
- **Symptom:** Peers of a replaced only voter served the old `Release` as confirmed for minutes, and a second origin could commit on it. Any removed tracker confirmed the previous head for up to 0.5 s.
- **Cause:** The origin sent a roster only to the trackers that it lists, and waited only for their leases. An only voter knows no other tracker to ask.
- **Fix:** The origin sends the roster to removed trackers until they answer, and a publish within 10 s of a removal waits for their leases. An unlisted tracker confirms nothing. That first fix forgot a removed tracker at an origin restart, so an only voter also asks the origin at its start and every 10 s. One that can reach neither the origin nor a mirror still confirms its own head; nothing can tell it otherwise.
- **Test:** `e2e/scenarios/recovery/replaced-only-voter-confirms-no-old-head.py`, `publish-replaced-only-voter-still-commits.py`, `publish-removed-tracker-confirms-previous-head.py`, `consensus-forgotten-voter-keeps-old-head.py`; `TestReplacedOnlyVoterIsToldAndConfirmsNothing`
