package pb

// MaxEndedRunCount is the number of ended runs that Announcement.CallCounts keeps, because an extension or a restore
// from old disks can make a run active again.
const MaxEndedRunCount = 256
