# Consensus: Paxos with generations as ballots

## Problem

Piece numbers must never be reused and heads must never fork, although the origin and the trackers may return with old or empty disks. The starting design (reserve, sign, commit, release, with a catch-up at every tracker start) was reasoned but not checked. The protocol decisions were therefore written as comparable values without I/O, so that the model check explores the production code. A separate Promela model was not built, because it could diverge from the code.

## Why not Raft

No Raft library was tried; this is an argument, not a measurement. Raft assumes that a server keeps its term, its vote and its log. A tracker here may return with an empty or old disk under its old key, without an operator. In Raft that server could vote twice in a term, or help elect a leader that lacks a committed entry, so it must be removed and added again by a membership change. Here a catch-up at every start covers it. Raft's log, leader and snapshots would also go unused: the state is one register that changes four times a day, the only writer is the origin, which is not a voter, and the value is an index of up to 45 MB that would have to travel outside the log. The cost is about 2,000 lines of our own. In return the model check runs on the production state machines.

## Changes from the starting design

| Starting design | Now | Reason |
|---|---|---|
| A voter accepts only the head that matches its latest reservation. | It accepts any ballot at or above its reservation. | Only one proposer can win a ballot. A voter that missed the reservation can still store the commit. |
| A reservation has a nonce. | A ballot is granted once, with no nonce. | The nonce only made retries idempotent. A lost response now costs a gap. |
| A head is tied to its reservation. | A head can be committed again under a later ballot. | With head 1 on A and B, reservation 2 abandoned, and A dead, nobody could tell whether head 1 was committed. A voter can now decide that without the signing key. |
| The origin installs genesis. | Genesis is a catch-up in which every disk is empty. | One rule covers genesis, replacement of a voter, and growth from 1 to 3 voters. |
| Votes carry a boot ID. | The proposer reads the granting voters again and compares boot IDs. | The ID is useless unless something compares it. Crash vectors would save two round trips but need ordered boot IDs, which an empty disk cannot supply. They were not built. |

## Failures

**The model check found a bug in the first implementation.** A catch-up finished as soon as every other voter had answered, including those with empty disks. That looked safe because nobody was left to ask. With five voters and a head on A, B and C:

1. A and B lose their disks. B reads A, which is empty.
2. A catches up and holds the head again. C loses its disk.
3. B reads C, D and E. Every voter has answered, so B votes without the head.

At most two disks were ever empty together, yet B, D and E form a majority without an acknowledged head. The counterexample has 10 steps and appeared after 4,116 states. Empty voters are now read in rounds until two rounds are equal. The 1,000 random executions with five voters had not found the bug, and no three-voter model can.

**Two origins starved each other.** Each reserved between the other's reservation and commit. Thirty commits with voters losing disks took 29.4 s under the race detector (one run). A random, doubling delay after a conflict reduced that to 3.4 s (three runs). Jitter between the phases of one operation was already present and was not enough, because the contention spans two operations.

**A catch-up ignored a new roster** while it waited for the lost voter, so the replacement test took 10.2 s. Checking the roster during the wait reduced it to 0.45 s.

**Some models are too large.** Two origins with a disk loss and three ballots, two origins with a recovering voter, and a recovery on five voters did not finish in 6 minutes. The confirmation reads multiply the states. The state invariant "no majority of voting voters lacks a released head" made a five-voter model without proposers possible. It also finds bugs sooner: 955 states instead of 31,556 for the missing boot ID.

## Planted bugs

| Disabled rule | Violation found |
|---|---|
| The reservation checks the parent | Released heads fork |
| Accept respects later reservations | Released heads fork |
| Voters remember reserved piece numbers | A piece number is signed twice |
| A ballot is granted once | A generation is signed twice |
| Release waits for a majority | A majority lacks a released head |
| Boot IDs are compared | The same |
| A voter catches up | The same |
| The catch-up reads enough voters | The same |
| Empty disks do not count | The same |
| Empty disks are read twice | The same |
