# A read lease could outlive a suspension of the host

- **Found by:** the model tester `review`.
- **Symptom:** By the code, a resumed tracker confirmed its old head for up to 0.5 s. It was not reproduced.
- **Cause:** The lease used the monotonic clock, which stops during a suspension.
- **Fix:** It also ends by the wall clock.
- **Test:** None: a test cannot suspend the host, and Go cannot construct a time whose two readings differ.
