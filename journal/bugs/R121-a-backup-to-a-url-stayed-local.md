# R121: A backup to a URL stayed on the machine

**Showed.** `tidewell backup s3://bucket/tidewell` wrote a local folder named `s3:`, and exited with 0.

**Cause.** Any text is a path.

**Rule.** Every path on a command line or in a node's config passes `LocalPaths`. As for scp, a colon before the first slash means another place, and is refused. That of a time is not. A `~` that no shell expanded is refused too, since it also becomes a folder of that name.

**Cost.** A local name with such a colon needs `./` before it.

**Test.** `RemotePathsTest`.
