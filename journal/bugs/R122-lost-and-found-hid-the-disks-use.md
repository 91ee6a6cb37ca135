# R122: `lost+found` hid the size of the data folder

**Showed.** With a `lost+found` that the node may not read, `tidewell_disk_used_bytes` stayed 0.

**Cause.** The walk ended at that folder, the failure was logged at debug level, and the figure began as 0.

**Rule.** What the node may not read is another's, and is passed over. Without a measurement the figure is left out, and a failure is logged as a warning. A data folder that is a link is followed.

**Cost.** `disk_bytes` can be missing from a status.

**Test.** `UsageTest`.
