# A replaced archive image was published with its old content

- **Found by:** a model's review of the hash cache, and the model testers `core2` and `operator2`.
- **Symptom:** `publish` reported no change, and the origin served the previous bytes of a file.
- **Cause:** Images with fixed times repeat the inode, size and times of a file. Adding the device to the key does not help: the next image gets the same loop device, and other devices change their number at a reboot.
- **Fix:** The caches omit squashfs, EROFS, ISO 9660, cramfs and read-only mounts of loop devices, as they omit tmpfs.
- **Cost:** Each publish from an image hashes all of it.
- **Test:** `replaced-image-is-published.py`.
