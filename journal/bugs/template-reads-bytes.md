# Templates counted the bytes of a list, and took the id 7 for other than 7.0

**Found.** A model tester of the clients got "5 friends, first 91" from the CSV cell `[7,8]`.

**Cause.** `len` and `index` accept strings, and an id was compared with a number as text.

**Fix.** Revision 2 refuses both functions on text that spells a list or an object, and compares an id with a number by value.

**Test.** `TestTemplate_RefusesTheBytesOfAListAndComparesAnIDByValue`.
