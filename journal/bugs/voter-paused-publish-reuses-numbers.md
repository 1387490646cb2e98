# A slow publish missed the loss of the voters, and reused piece numbers

- **Found by:** the model tester `voter`.
- **Symptom:** Two origins acknowledged one generation, and one piece number meant two files.
- **Cause:** The origin decided at the start of a publish whether its numbers must jump.
- **Fix:** Every answer of a possibly restored voter has the time since its start. The origin discards a reservation whose numbers were chosen before that time, and starts the publish again. Starting every reservation at the clock was rejected: each publish would wait for the clock, 60 s for 2 GB in a swarm of one year.
- **Test:** `e2e/scenarios/recovery/paused-publish-never-reuses-numbers.py`, `TestReservationReportsTheRestartOfItsVoters`
