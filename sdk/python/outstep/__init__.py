"""Submit runs to an outstep cluster, and read their records.

Every operation executes the `outstep` command, which validates, retries and fails over.
"""

from ._cluster import Cluster, connect, start_local
from ._command import InputError, OutstepError
from ._run import Record, Run, Status

__all__ = [
    "Cluster",
    "InputError",
    "OutstepError",
    "Record",
    "Run",
    "Status",
    "connect",
    "start_local",
]
