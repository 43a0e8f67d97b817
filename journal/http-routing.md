# Routing and guarding the HTTP API

An agent id is any UTF-8, `/` and `..` included, and no response may be a redirect. `http.ServeMux` redirects a path with a `..` segment,
which is what `url.PathEscape` makes of that id. The API therefore matches the escaped path against a table, segment by segment. The table
has a second use: tests iterate over it to check that every route authenticates and appears in `docs/reference/openapi.yaml`.

Browsers resolve even `%2E%2E` before they send a request, so `?by=index` addresses an agent by its rank.

Without a token, the only remote party that can reach a loopback server is a web page in the user's browser. Omitting CORS headers would stop it
from reading, but not from sending `POST .../delete`, and not from rebinding its own name to 127.0.0.1. A random token in the printed URL would stop
both, but plain `curl` has to work with hand-started servers; only [local clusters](local-token.md) generate one.
So the server checks `Origin`, `Sec-Fetch-Site` and `Host`. With a token these checks are skipped:
there is no cookie for a page to use, and a proxy may rewrite `Host`.
