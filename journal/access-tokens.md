# Access tokens

A page that showed a town needed the token that can delete every run. Tokens with roles must work on every server at once, and end within 5 s of
their revocation, open streams included.

## Where they are kept

| Option | Why not |
| --- | --- |
| Signed tokens, derived from the cluster's own | They need no storage, but revoking one needs a replicated list anyway, and changing the cluster's token would end them all. |
| In the cluster map, which servers exchange | A server that is cut off keeps an old map, and cannot tell that it is old. |
| In shard 0, read for each request | It doubles the quorum reads of point reads, and 4,096 streams would each poll. |
| In shard 0, with a copy for one second (chosen) | |

A server accepts a token from a linearizable read that began at most 1 s earlier, and refuses one only after a read that began after the request. A long
request repeats that check each second. With the read's timeout of 2.5 s, that gives 4.5 s even on a server that is cut off, which therefore
answers 503. The cluster's own token needs no read, so operators can still inspect a cluster without a majority.

A revocation is a key of its own, which is never deleted. Deleting only the token would let a delayed copy of its creation restore it.

## The dashboard's signatures

On loopback the dashboard sends an HMAC of a challenge instead of its token, and a server has only the token's hash. HMAC replaces a key that is
longer than one block by its SHA-256, so tokens are 77 bytes long, and the stored hash checks the signature. Whoever reads that hash can sign reads,
but can also read the records beside it.

The first plan was to try every stored token on a signature. A page with the cluster's token would then have caused a quorum read whenever its
signature was stale, and got 503 instead of a new challenge during an outage. So a token's text contains its id, and the page sends that.
