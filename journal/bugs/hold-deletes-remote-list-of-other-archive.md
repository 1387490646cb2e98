# A hold deleted the lists of another archive's remote mirror list

- **Found by:** a model-run [independent check](../independent-checks.md#several-archives-sites-and-partial-mirrors).
- **Symptom:** Two archives had suites of one identity. While one was on hold, `apt update` failed and deleted the other's lists,
  if their source was a `mirror+http` list that no `--archive-url` named.
- **Cause:** The method assigns such a request to an archive by the entry to which apt redirects it. The hook has only the name of
  the list file, so it saw a source of no archive, to which every hold applies.
- **Fix:** The hook reads apt's copy of the mirror list in `auxfiles`. As with a local list, the source belongs to the only archive among
  the entries. apt renames the copy to `.FAILED` after a failed download, so that name counts too.
- **Not done:** The method still applies every hold to an entry that no archive names, because the list's server can add one at any time.
  A list that is mixed, unreadable or overwritten with other content belongs to no archive, so the hold wins.
- **Test:** `apt/hold-ignores-remote-list-of-other-archive.py`.
