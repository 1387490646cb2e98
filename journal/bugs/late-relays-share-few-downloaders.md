# Late relays were referred to the same few downloaders

- **Found by:** `TestLateRelaysShareAllCurrentDownloaders`, once it ran with the default leases again.
- **Symptom:** One downloader was given to 140 of 600 relays; the limit is 75 and the mean 16.
- **Cause:** Every request drew all pinned members of the sample, which all trackers share, and favored the member after a run of relays.
- **Fix:** Beside an overflow, the sample gets only its share of the candidates, and the draw starts at an eligible member.
- **Test:** That test.
