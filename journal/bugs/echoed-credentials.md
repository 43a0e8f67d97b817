# Echoed credentials reached records, the status and backups

**Found.** Model testers of the connectors and of model calls used services that echo a cookie, a query key, a key with an escaped
slash, the name in `KEY:x@host`, and the password of a proxy.

**Cause.** Only the last word of a header was a secret, only header keys were removed from replies, by exact match, and only for `kind:
openai`.

**Fix.** Headers, their parameters, query values, user information and that of the proxy all pass through `addNamedSecret`. Every
response with status 200 is searched with the patterns that errors already used.

**Cost.** A worker with credentials searches each response once for each key.

**Test.** `TestRedaction_RemovesEveryFormOfKeyFromRecordsAndErrors`.
