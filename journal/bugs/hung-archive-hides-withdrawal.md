# One archive's hung origin hid the withdrawal of another

- **Found by:** a model-run [independent check](../independent-checks.md#several-archives-sites-and-partial-mirrors).
- **Symptom:** Under a low `ulimit`, with its peer dead, apt installed a withdrawn package although that archive's origin answered.
  A refusal without a reason also ended in `: ""`.
- **Cause:** One `apt-helper` fetched the lists of all archives. It has one queue for all ports of a host, so the hung origin used up the 4 s.
- **First fix:** One `apt-helper` for each archive. That left the same bug among one archive's servers: with its origin frozen,
  apt 2.6 and 3.0 installed a package whose withdrawal the mirror on the same host listed.
- **Fix:** One `apt-helper` for each URL. This code also runs under a low process limit, so one `timeout` covers all of them, and `xargs`
  starts them: it waits for a child when `fork` fails, where the shell would exit. Each URL takes two processes.
- **Third fix:** With a mirror list and 16 processes, two concurrent helpers left none for their methods, so both failed and apt fetched the package.
  A pass that fails without a timeout is now repeated for the missing lists, one at a time.
- **Fourth fix:** After each refusal apt tries the list's next mirror, whose method keeps four processes. Seven mirrors exhausted a limit of 32, and a failed
  `fork` read as "not withdrawn", even for a saved withdrawal. The saved list and the search now use only builtins, and a fetch that cannot fork fails the download.
  apt waits forever for a method that exits before its capabilities, so one that cannot fork now prints them first.
- **Regression:** Each method ran its own check, and the checks took the processes of each other and of starting methods. Six packages from seven mirrors
  failed in 7 of 8 runs with 48 processes and in 1 with 64. Commit ee9055c1, with one helper for each archive and no such failure, passed all.
- **Fifth fix:** The mirror list's method has the filter too. It gets each request before any mirror's method starts, so it checks once, and its refusal
  starts no further method. Methods of other sources hold an `flock` on apt's `/proc/PID/fd`, and a failed check is a transient failure, which apt retries.
  Each request has its own `timeout`, without `xargs`: with one for all, a hung server could use up the sequential pass.
  dpkg's hook had ignored a check that could not fork, and now fails too (`withdrawal/hook-fails-without-free-processes.py`).
- **Rejected without a trial:** A result file for all methods needs an unforgeable name, free space and removal after `SIGKILL`, and a stale one would pass a withdrawn file.
  Three processes for each method need a FIFO or `/proc`.
- **Result:** Limits of 8 to 128, lists of 1, 3 and 7 mirrors, saved and fetched withdrawals, apt 2.6 and 3.0; one run for each case:

  | | ee9055c1 | Now |
  |---|---|---|
  | Highest limit that delivered the withdrawn file, with 1, 3 and 7 mirrors | 14, 24, 40 | none |
  | Lowest limit from which one package always arrived | 11 or 12 | 13 or 14 |
  | The same for six packages from 3 mirrors, and from 7 | 20 to 32, 32 to 36 | 24, 24 to 32 |
  | Runs that hung | many | none |

  Six packages from seven mirrors arrived in 16 of 16 runs with 48 processes, and with 64. A frozen origin or a full `/tmp` only added time.
  Six packages from six sources needed 32 processes (ee9055c1: 48), or 48 without `/proc`, where failed checks also left temporary directories.
- **Cost:** A mirror list takes three more processes. With too few for the check, other packages fail too, which is a known issue.
- **Independent check (model-labelled):** apt 2.6 and 3.0 ran update, install, download and source with the fifth fix and with aff1ad457, once for each case.
  Without a limit, with the program present or deleted, exit codes and files equaled stock apt's. Under `ulimit -v 524288`, the cases were ten combinations of
  mirror lists, `file:`, `copy:` and `http` sources, no network, a full or read-only `/tmp`, bash as `sh`, a killed apt, two concurrent users and a hold.
  None hung, passed a withdrawn file or ended the hold. With a read-only `/tmp`, update and a user's download from a mirror list fail, as with stock apt.
  One cost remains: apt names no source for a source package, so the list and its mirror both check it, in 8.2 s instead of 4.2 s with a frozen origin.
  Omitting the list's check would undo the fifth fix for source packages.
- **Tests:** `withdrawal/process-limit-hides-no-withdrawal.py`, `withdrawal/process-limit-passes-other-packages.py`,
  `withdrawal/hung-archive-hides-no-withdrawal.py` and `withdrawal/hung-server-hides-no-withdrawal.py`.
