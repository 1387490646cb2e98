# Authenticating the gateway

The gateway's answers end a hold and list the withdrawals, and any local user can listen on a free port. Release 0.3.0
signed a random challenge. Four scripts showed what that left open: a relay of the challenge, a container without the key,
and endless interim responses or headers before the signature.

| Option | Result |
|---|---|
| Sign both addresses of the connection | Not built. Source NAT changes the client's address, so a container or a virtual machine that uses another host's peer would reject it. |
| TLS with the gateway key | Not built or measured. It would also stop an attacker on the path, and work through a forwarder. But it encrypts every package on loopback, and the port must keep serving plain HTTP. A relay could still delay its bytes. |
| **Sign the challenge and the address at which the peer accepted the connection** | Chosen. A local process cannot listen at that address while the peer does, and a relay from any other fails. |

- The earlier signature stays for the method of release 0.3.0. It signs any text with the same key, so the new one uses Ed25519ctx; a prefix would not separate them.
- The challenge has its own request, pipelined before the first file, whose response may take minutes. It has one deadline and 1 MiB. Release 0.3.0 signs that response too.
- At first, the record said which signature was required, so that a response could not downgrade it. That rejected a peer after its real downgrade.
  Now a new client's challenge has a prefix, for which a new peer omits the earlier signature. That signature thus proves an earlier peer, and needs no record.
- Behind a port forwarder the addresses differ, so a third signature covers only the challenge. It counts only if the copy records a forwarder.
  Beside a visible state directory, only the owner's `apt enable` records one, and only at a literal address: a relay can listen at another address of a name.
- A container's copy records the key at `apt enable`, or else at the first update. The package's scripts never replace it.

The cost is below the noise. These are medians of 15 alternating runs of apt 3 on a loaded host, with every file stored at the peer:

| | Release 0.3.0 | Before the change | After |
|---|---|---|---|
| `apt-get update` | 151 ms | 154 ms | 135 ms |
| Download of 1 package | 98 ms | 103 ms | 100 ms |
| Download of 500 packages of 50 kB | 514 ms | 492 ms | 463 ms |

A container cannot tell a new peer from an impostor. Signing the gateway key with a swarm key would not help, because anybody can run a peer.
So after a reset of the peer, or on another host, it uses its mirror and prints the command to run. In release 0.3.0 it followed any peer of the swarm.

The authenticated peer can still delay apt with progress reports. It can equally refuse every package, so that gets no further limit.
