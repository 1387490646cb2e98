# The apt method once ended without a reason

- **Found by:** the model tester `history2`, in the recorded run with seed 70103 at 4ed9334f, at a load above 110.
- **Symptom:** `apt-get update` printed only "Method http has died unexpectedly!". The machine had no fault. 981 further updates did not repeat it.
- **Cause:** Unknown. The method exited 0, as it does after the end of apt's own method or after SIGINT. `aptmethod.Run` discards that child's status.
- **Since then:** The method prints the status of a child that has crashed, as stock apt does. The cause is still unknown.
- **Test:** `apt/method-reports-crash-of-its-child.py`, for that message only. The recorder keeps apt's whole output in this case.
