# The peer's copies made a large installation run out of space

- **Found by:** the model tester `client2`.
- **Symptom:** dpkg got ENOSPC with over 1,000 packages, or with large ones in apt's cache, although stock apt succeeded.
- **Cause:** The estimate counted only the requests that the method had received: at most 1,000, and none for a cached file.
- **Fix:** apt sends up to 20,000 requests at once, and the estimate adds the unpacked size of cached packages that are not yet installed. A fixed margin for the unknown remainder would have been too small, or would have sent every large upgrade to the mirror.
- **Cost:** The method lists apt's cache, and reads dpkg's status if that has a package. The cached file of a removed package counts too, so a nearly full disk uses the mirror earlier. A file on the command line is still not counted. Four alternating downloads of 3,000 small packages on an overloaded host took 7.1 to 19.6 s at depth 1,000, and 5.3 to 13.6 s at 20,000; 10 packages took about 0.26 s at both.
- **Test:** `large-installation-fits-on-disk.py`.
