# A replaced image was still published with its old content

- **Found by:** the model tester `break-copies`.
- **Symptom:** `publish` exited 0 with the old bytes if the image was writable or an overlay's lower layer.
- **Cause:** Only read-only loop devices and image formats counted as images.
- **Fix:** Every loop device counts, and so does an overlay that is read-only or has layers in several file systems. An overlay within one file system, as in a container, keeps the hash cache while its inode numbers have 32 bits.
- **Cost:** Each publish from such a mount hashes all of it.
- **Test:** `image-behind-overlay-is-published.py`.
