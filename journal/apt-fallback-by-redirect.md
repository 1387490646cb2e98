# apt performs the fallback to servers

## Problem

The method downloaded from the origin itself. That needed its own redirects, proxy selection, credentials and position in a
mirror list, which it obtained from sockets between apt's methods. 45 recorded bugs came from this second queue, 11 of them from fixes.
A download had 11 booleans.

## Decision

The method answers with `103 Redirect` and `Alternate-URIs`, and apt starts the method of each host. Each download has one state,
and `computeTransition` is a pure function of state, position and event.

A Python prototype with four stateless rules had passed 17 cases without a peer. Three things did not carry over:

| Prototype | Why it is not enough | Built instead |
|---|---|---|
| Append the origin to a list's or a redirect's alternates | A peer that only preferred the mirror must be asked again first. An https source with an http origin has no other source. A release file has no URL at the origin that may be used uncompared. | One alternate, the mirror's own URI with `?pkgswarm-fallback`. It returns apt to the method after the last mirror. |
| Recognize the origin by its URL | The origin can be apt's source too, and it can redirect. | A marker in the query, which the receiving method removes. |
| Leave a busy origin to apt's retries | By `Queue::Enqueue` of apt 2.6, an item that is added to a queue with only delayed retries stops it, and each further 404 of the mirror adds one. This was read, not run. | The server's method holds the request open for apt's delays. Every other failure there is permanent. |

Also rejected, by reading apt's source: a marker on the entries of a list, because apt then no longer recognizes the mirror and does not take
the indexes from it; and a side file, because `apt-get download` would leave it in the user's directory.

## What failed

- After a redirect, the method that gets the last alternate has not seen the failure. Its own message replaced the mirror's 404 on apt 3.
  It now redirects to a URI that apt has tried: apt rejects the loop, and reports the failure that it has kept.
- The retry timer was switched off under a `Dl-Limit`, because apt moves retries to another process there. The method now declares
  `Single-Instance` in such an update, and any process answers a timer. The cost is that all hosts of that update share one process.

## Result

Of the existing scenarios, one changed for this: an error for a list's file names the fallback's URI. Four known issues ended.

The estimate of 750 deleted lines was wrong. The commit deleted 1,171 lines of product code and added 1,532, including the rules in
[lists-ahead-of-the-mirror.md](lists-ahead-of-the-mirror.md). The estimate gave up the space estimate over several repositories, the second request to
the peer, and the comparison with a list's later entries. Each has a scenario and stays, so `siblings.go` remains.
