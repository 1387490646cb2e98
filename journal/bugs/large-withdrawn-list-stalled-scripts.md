# A large `apt-withdrawn` stalled apt's scripts

- **Found by:** the model tester `break-trust1`.
- **Symptom:** Under a low `ulimit -v`, a sparse file of 64 GiB made apt hang.
- **Cause:** The shell read the whole file.
- **Fix:** `head` reads at most 16 MiB. Under a process limit below 256 the shell still reads it without a limit, because it has no builtin for a size, and a failed fork must not hide a withdrawal.
- **Cost:** One process if the list is not empty.
- **Test:** `large-withdrawn-list-does-not-stall-apt.py`.
