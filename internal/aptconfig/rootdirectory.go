package aptconfig

import (
	"path/filepath"
	"strings"
)

// launcherPathPrefix precedes the path of each launcher in apt's configuration. apt prepends its RootDir setting to
// that path, and the other root may have no launcher. The prefix leads back to "/" from a RootDir of up to 16 levels.
const launcherPathPrefix = "/../../../../../../../../../../../../../../../.."

// resolveRootDirectory gives each path in c the value that apt derives from it and from RootDir, except that
// programs remain those of the running system.
func (c Configuration) resolveRootDirectory() {
	rootDirectory := c.Lookup("RootDir")
	for name, value := range c {
		switch {
		case strings.HasPrefix(name, "dir::bin::"):
			c[name] = strings.TrimPrefix(value, launcherPathPrefix)
		case rootDirectory != "" && (name == "dir" || strings.HasPrefix(name, "dir::")) && filepath.IsAbs(value):
			c[name] = filepath.Join(rootDirectory, value)
		}
	}
}
