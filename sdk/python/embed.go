// Package python embeds the Python package that `outstep init` writes.
package python

import "embed"

// Files holds everything that pip needs to install the package.
//
//go:embed pyproject.toml hatch_build.py outstep/*.py outstep/py.typed outstep_service/*.py outstep_service/py.typed
var Files embed.FS
