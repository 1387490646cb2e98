# A LAN without multicast used 3 of 10 holders

- **Found by:** a model tester.
- **Symptom:** Only the holders that already had a session uploaded a large file.
- **Cause:** A download that a LAN neighbor supplies asked for no contacts, because the tracker names the LAN's holders regardless. It can do so only behind a NAT or at a site.
- **Fix:** Such a download asks for contacts once it is predicted to take over 2.5 s more. Usually 9 or 10 then upload.
- **Open:** In one of three CI runs, four holders sent nothing: `[4980736, 0, 0, 5046272, 0, 0, 4882432, 4915200, 5111808, 5063552]` bytes. The daemons' logs were not kept. Probably the tracker's random contacts omitted them, and the peer did not ask again. No fix was tried.
- **Cost:** Behind a NAT, it then opens sessions with remote holders that it may not use.
- **Test:** `e2e/scenarios/network/lan-without-multicast-uses-every-holder.py`.
