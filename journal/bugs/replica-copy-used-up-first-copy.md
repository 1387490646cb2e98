# A replica's copy used up the peers' first copy

## Symptom

In two of three runs of `replica-security-fix` with 12 peers, no byte moved from about second 30 to second 67, and the
p99 was 81 to 82 s instead of 36 s. Every peer lacked the end of the 75 MB package.

## Cause

The origin acknowledges once one of its two replicas has the files, and the scenario destroys it at that moment. The other replica then
takes the rest from the first one, in an ordinary session. A content server stops repeating pieces once it has sent 9/8 of a file, and
counted the replica's copy toward that. Pieces that had gone only to the replica, which forwards nothing, then counted as sent until
their record expired after 60 s. A waiting client asks for a resend within seconds, but a prefetch does not.

## Fix

Pieces for a replica or an exporting peer no longer enter that record. They still count as covered while a subscriber has them.
Three further runs had a p99 of 37 to 39 s.

The simulator could not show this, because its replicas are complete from the start.
