"""The command line of a service."""

import argparse
import difflib
import sys
from dataclasses import dataclass

from ._claims import MAX_PROCESS_COUNT

_MAX_SECONDS = 86_400
_MIN_TYPO_SIMILARITY = 0.85  # --report, at 0.8, is no misspelling of --port


@dataclass(frozen=True)
class Settings:
    host: str
    port: int
    process_count: int
    max_call_count: int | None
    cancel_delay_seconds: float
    max_join_age_seconds: float
    descriptor_call_limit: int  # the number of calls that the limit on open files covers


def parse_settings(default_process_count: int, descriptor_call_limit: int) -> Settings:
    """Parse sys.argv, and exit with status 2 if it is invalid."""
    parser = argparse.ArgumentParser(
        description="Serve agent steps to outstep.", allow_abbrev=False
    )
    parser.add_argument("--host", default="127.0.0.1", help="default: %(default)s")
    parser.add_argument("--port", type=int, default=9000, help="default: %(default)s")
    parser.add_argument(
        "--processes",
        type=int,
        default=default_process_count,
        metavar="N",
        help="run N copies of this program on the one port (default: %(default)s)",
    )
    parser.add_argument(
        "--max-calls",
        type=int,
        metavar="N",
        help="answer 503 above N concurrent calls in one process (default: as many as it can hold)",
    )
    parser.add_argument(
        "--cancel-delay",
        type=float,
        default=5,
        metavar="SECONDS",
        help="after a disconnect, wait this long for a retry to join (default: %(default)s)",
    )
    parser.add_argument(
        "--max-join-age",
        type=float,
        default=300,
        metavar="SECONDS",
        help="a retry replaces a disconnected call that has run this long (default: %(default)s)",
    )
    arguments, program_arguments = parser.parse_known_args()
    flag_names = [name.replace("_", "-") for name in vars(arguments)]
    # Their values may be credentials, and are not printed.
    program_flags = [item.partition("=")[0] for item in program_arguments if item.startswith("-")]
    for flag in program_flags:
        for name in difflib.get_close_matches(
            flag.lstrip("-"), flag_names, 1, _MIN_TYPO_SIMILARITY
        ):
            parser.error(f"unrecognized flag {flag}; did you mean --{name}?")
    if program_flags:
        print("serve_steps leaves these flags to the program:", *program_flags, file=sys.stderr)
    for flag, value, minimum, maximum, explanation in (
        ("--port", arguments.port, 0, 65_535, ""),
        ("--processes", arguments.processes, 1, MAX_PROCESS_COUNT, ""),
        ("--max-calls", arguments.max_calls, 1, descriptor_call_limit, " (two open files a call)"),
        ("--cancel-delay", arguments.cancel_delay, 0, _MAX_SECONDS, ""),
        ("--max-join-age", arguments.max_join_age, 0, _MAX_SECONDS, ""),
    ):
        if value is not None and not minimum <= value <= maximum:
            parser.error(f"{flag} must be from {minimum} to {maximum}{explanation}, got {value}")
    return Settings(
        host=arguments.host,
        port=arguments.port,
        process_count=arguments.processes,
        max_call_count=arguments.max_calls,
        cancel_delay_seconds=arguments.cancel_delay,
        max_join_age_seconds=arguments.max_join_age,
        descriptor_call_limit=descriptor_call_limit,
    )
