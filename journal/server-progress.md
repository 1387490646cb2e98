# One definition of progress between servers

**Problem.** The quorum, the heartbeats and the copies each had their own. One timed single reads, one allowed a minimum rate, and
one believed the replica. So a publish failed beside a slow link, and never ended beside a hung disk.

**Decision.** A transfer progresses while `bytes_acked + bytes_received` of its TCP connection increases (`concurrency/progress`).
The bytes that a replica reports as received count too, because a tunnel acknowledges them early.
A replica's disk work counts while a request waits for it and operations complete.

| Option | Why not |
|---|---|
| Count the bytes of reads and writes | The socket's buffer takes a whole index at once. TLS also returns nothing until a record of 16 KiB is complete. |
| Add the request's size at a minimum rate to the timeout | A paused voter would hold a 4.5 MB commit for 30 minutes. |
| A counter of disk operations in the status | A replica of 0.3.0 has none, so its long first sync would be canceled for ever. A stricter `writing` needs no new field, and also helps an origin of 0.3.0. |
| A timeout for each request of a copy | One of 8 connections can starve on a slow link while the copy advances. |

The kernel of a paused process acknowledges bytes until its buffer is full, which delays a timeout only by that transfer.

| Other wait | Finding |
|---|---|
| A heartbeat | Its answer can be queued behind a copy, so the copy's progress extends it. It never extends the copy. |
| The question for missing files; the report's history | Each has its own stall timeout. |
| The origin's fetch from replicas | It ends when no replica with the files answers, or after 20 s without a file. |
| The voters' exchange of states | It had the minimum rate, and now has this definition. |
| The records after a commit (5 s); the report at a stop (5 s); the status (1 s) | They stay fixed. None fails a publish. |
| The wait for one of a voter's 8 streams (10 s) | It stays fixed. It can fail a publish that needs a voter which is still receiving 8 earlier commits. |
