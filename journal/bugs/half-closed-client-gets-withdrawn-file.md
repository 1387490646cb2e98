# A client that half-closed its connection got a withdrawn file

- **Found by:** a model developer, by reading, while testing half-closed clients.
- **Symptom:** A replica that had missed a withdrawal and had just started sent the file in 6 of 6 attempts, if the client ended its input after the request. With the fix it answered 404 in all 6.
- **Cause:** net/http cancels a request's context at the end of the input. That ended the wait for the confirmation of the withdrawals, and the response went on. The origin had the same code.
- **Fix:** The confirmation and the lookups ignore the client's half-close. If the server's own stop ends the confirmation, the connection is closed without a response.
- **Cost:** The request of a client that has left waits for the confirmation too.
- **Test:** `TestHalfCloseDoesNotEndTheConfirmationOfWithdrawals`
