# A scenario value such as #ff0000 or >5 was silently dropped

**Found.** Model testers of the workflow and the outputs got `"color":null` from `color: #ff0000`, an empty string from `rule: >5`, and
a shortened string from JSON with a raw U+2028.

**Cause.** The check for text that YAML cuts looked only at the comment of a string's own node. With nothing before the `#` the node is
null, and the parser attaches the comment elsewhere.

**Fix.** The check reads the source line of the key or `-`, and applies the existing rule: `#` with a space is a comment except in a
prompt. An empty block scalar is refused. Unicode line breaks are escaped in JSON and refused in YAML. A comment after a number in
`params`, or after a key that opens a section, is still accepted.

That first fix missed a `#` word that begins an indented line below its key, or stands in a list between brackets. Both are now refused,
unless the comment looks like a key, a quoted element or a number that was commented out.

**Test.** `TestValueThatYAMLWouldDropWholeIsRefused` and `TestOrdinaryCommentsBesideParamsAreAccepted`.
