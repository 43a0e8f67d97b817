# An export to /dev/fd/1 replaced the file to which the shell was appending

**Found.** A model tester of the clients noted it as a lead.

**Cause.** The path is a symbolic link to a regular file, and only `/dev/stdout` was exempt from atomic replacement.

**Fix.** Every path that names a descriptor is appended to.

**Test.** `TestAnOutputPathThatNamesADescriptorKeepsTheFilesContent`.
