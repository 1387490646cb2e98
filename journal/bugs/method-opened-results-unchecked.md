# The method opened three files of `_apt` without checks

- **Found by:** a model's review of apt's trust boundary. It was not reproduced with apt.
- **Cause:** The hold's release check, the withdrawal's hash and the query's space probe followed symbolic links, and could block on a FIFO.
- **Fix:** They use `foreignfile`. Only the file of a local source may be a link. A release file that cannot be opened counts as later than the hold.
- **Test:** `TestOnlyRegularFileWithinLimitIsAccessed`.
