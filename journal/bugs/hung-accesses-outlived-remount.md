# A replaced mount stayed blocked by the old one's hung accesses

- **Found by:** a model's review of the archive's accesses.
- **Symptom:** After 16 accesses to a hung mount, no publish started until the origin restarted, even with a working mount at that path.
- **Cause:** The limit counted by path, and the accesses to a detached mount never return.
- **Fix:** It counts only the accesses that stalled under the current mount table. The limit of 128 in all stays.
- **Cost:** None. A read that the kernel does not interrupt still keeps the process from exiting, after it has released its sockets and its state directory; only a child process for every read would change that.
- **Test:** `TestDirectoryAtItsLimitIsAccessedAgainAfterTheMountsChange`.
