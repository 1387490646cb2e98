# A recovery from a theft waited for the thief's voters

- **Found by:** the model tester `rotation`.
- **Symptom:** After the thief had replaced two voters and stopped them, `--offline --stolen` stayed pending although all original voters ran.
- **Cause:** The release required a majority of the newest roster, which the stolen key had signed.
- **Fix:** If the previous key is untrusted, a majority of the rotation's own voters also suffices. The origin cannot tell a thief's voters from stopped ones of the operator, so it logs their addresses.
- **Test:** `e2e/scenarios/recovery/theft-recovery-does-not-wait-for-stopped-voters.py`.
