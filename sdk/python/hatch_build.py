"""Adds the outstep command to a wheel that is built in the repository."""

import os
import subprocess
import sysconfig
import tempfile
from pathlib import Path
from typing import Any

from hatchling.builders.hooks.plugin.interface import BuildHookInterface


class CommandHook(BuildHookInterface):  # type: ignore[misc]
    def initialize(self, version: str, build_data: dict[str, Any]) -> None:
        repository = Path(self.root, "..", "..").resolve()
        if not (repository / "cmd" / "outstep").is_dir():
            return  # `outstep init` has written this copy, so its user has the command.
        self._directory = tempfile.TemporaryDirectory()
        path = os.path.join(self._directory.name, "outstep")
        subprocess.run(
            ["go", "build", "-trimpath", "-ldflags=-s", "-o", path, "./cmd/outstep"],
            cwd=repository,
            env={**os.environ, "CGO_ENABLED": "0"},  # a static binary needs no particular libc
            check=True,
        )
        platform = sysconfig.get_platform().replace("-", "_").replace(".", "_")
        build_data.update(pure_python=False, tag=f"py3-none-{platform}")
        build_data["shared_scripts"][path] = "outstep"

    def finalize(self, version: str, build_data: dict[str, Any], artifact_path: str) -> None:
        if hasattr(self, "_directory"):
            self._directory.cleanup()
