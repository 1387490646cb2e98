# A LAN without multicast used 3 of 10 holders

- **Found by:** a model tester.
- **Symptom:** Only the holders that already had a session uploaded a large file.
- **Cause:** A download that a LAN neighbor supplies asked for no contacts, because the tracker names the LAN's holders regardless. It can do so only behind a NAT or at a site.
- **Fix:** Such a download asks for contacts once it is predicted to take over 2.5 s more. All 10 then upload.
- **Cost:** Behind a NAT, it then opens sessions with remote holders that it may not use.
- **Test:** `e2e/scenarios/network/lan-without-multicast-uses-every-holder.py`.
