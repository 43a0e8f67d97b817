package pb

// DiskPauseSuffix ends the reason of a pause for disk space. That pause ends by itself, also after a failover.
const DiskPauseSuffix = "; the run continues once they have space"
