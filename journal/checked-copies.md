# A copy counts only if the operation has checked it

**Problem.** A publish counted the origin unconditionally, and a replica by what it had noticed so far. Six scripts showed an
acknowledgement, or a removal of replicas, with a counted copy that was missing, corrupt or only in the page cache.

**Decision.** After the index is built, each replica checks the presence and size of every pinned file, and then the origin does.
If the origin lacks something, it asks the replicas which of those files they have. That gives three cases:

| The missing file | Result |
|---|---|
| A replica has it | The servers without it do not count. The origin fetches it, and the publish continues as soon as either that or the replicas alone give a majority. |
| No reachable server has it, and it is live | The publish imports the archive once more, and otherwise fails. |
| No reachable server has it, and it is retained | A warning. |

| Option | Why not |
|---|---|
| Send the whole list with each publish | 80 bytes per file and replica, which takes minutes on a slow uplink. It would also check a replica of 0.3.0, which ignores `sweep`. |
| Check at the start of the publish, beside the scan | Hides the cost, but an import can take hours, and the check would be that old. |
| Always complete the origin first | A rebuilt origin could not publish a security fix until it had copied every retained file. |
| Use the replicas' last lists of missing files | A replica that is catching up has no current list, and it may be the one with the file. |
| Hash at a removal inside the passes | Passes are serial, so publishes would wait for the whole verification. It has its own requests. |

**A wrong first version** raced the restore against the replicas' majority, but a restore that failed at once ended before the
first comparison. Each round then began a new check, so the second replica never counted. The unit test found it.

**What no check can do.** A replica that lies can keep a file until the acknowledgement, or fetch it from the origin when it is
challenged, so a proof of possession would show nothing. A file that only a lost disk had is lost; the publish now says so.
