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
but can also read the records beside it. For a token with the role `input` it can sign inputs too: their signature covers the request's id and
a digest of its body, so that the next owner of a port can only repeat one.

The first plan was to try every stored token on a signature. A page with the cluster's token would then have caused a quorum read whenever its
signature was stale, and got 503 instead of a new challenge during an outage. So a token's text contains its id, and the page sends that.

## Tokens with a group

Reads need one rule: every route finds a run through one lookup and one list, which hide other groups. Submissions and restores are harder, because the receiving server only
forwards their frames, and a check before that would race with a deletion and a new run of the same id.

| Option | Problem |
| --- | --- |
| Check the id in the HTTP handler | The race, and it cannot see the group or the reused origin inside a backup. |
| Pass the group as gRPC metadata | A relay replaces metadata, so a lost value would mean no limit. |
| A field of the first frame, which the handler overwrites, and which the coordinator checks when it puts the entry (chosen) | |

That check covers the origin of `reuse` too. The command reads a fork's origin and so gets 404, but a client that builds its own submission could otherwise copy another group's responses.
A JSON submission runs as the server's own client with the cluster's token, so it names the group in a header, which can only narrow that token.
Scenarios used to drop `group: default`, which a token's group would then have replaced. The server now does that, after it has applied the default.
The list of workers hides `last_error` from such a token, since it can quote any run's response.
