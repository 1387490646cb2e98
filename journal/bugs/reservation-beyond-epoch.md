# One reservation with a stolen key ended publishing for good

- **Found by:** the model tester `core2`.
- **Symptom:** After a `Reserve` with generation or piece number 2^63 - 1, every publish failed, also after the recovery from the theft. New voters copied the vote.
- **Cause:** The certificate's epoch limited heads, but not reservations, ballots or a voter's answers.
- **Fix:** A voter refuses a request beyond the epoch of its newest certificate. Votes in an answer, and its own at each catch-up, are clamped to the epoch's end, so the next epoch exceeds them.
- **Rejected:** Discarding such a vote loses the valid reservation that it overwrote. Refusing such an answer would stall the catch-up of the first upgraded voter.
- **Cost:** A swarm that a tracker of 0.3.0 has already stored such a vote for needs `rotate-key --stolen` after the upgrade of all voters.
- **Test:** `theft-recovery-survives-reservation.py`, `TestVotesBeyondTheEpochDoNotBlockTheNextEpoch`
