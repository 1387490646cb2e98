# 512 roster changes lost a missed withdrawal

- **Found by:** reading.
- **Symptom:** A withdrawal that only stopped peers had was not merged after 512 changes by 32 processes of the origin, if one of the earliest changes was a removal.
- **Cause:** The roster dropped its oldest change time, also that of a removal. It then could not tell an ended withdrawal from a missed one.
- **Fix:** It keeps the times of the last 256 removals. The format is unchanged.
- **Cost:** Beside 256 removals, only 256 other changes keep their own time.
- **Open:** It still happens after 257 removals. A roster of bounded size cannot tell the two cases apart for an unbounded history. Keeping the withdrawal in doubt would let any old roster end an undo.
- **Test:** `TestMergeKeepsAMissedWithdrawalAfterManyProcessesOfTheOrigin`
