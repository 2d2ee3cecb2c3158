// Package version describes the running binary.
package version

import (
	"cmp"
	"runtime"
	"runtime/debug"
)

// PeerProtocol is part of the ALPN names of nodes and signers, which link only if it is equal. It is not the version of the signed formats.
const PeerProtocol = 4

// Build identifies a binary.
type Build struct {
	// Version is the git tag or pseudo-version that the go command recorded, or "(devel)" without one.
	Version string `json:"version"`
	// Revision is the git commit, or empty for a build outside a repository.
	Revision        string `json:"revision"`
	ProtocolVersion int    `json:"protocol_version"`
	GoVersion       string `json:"go_version"`
	Platform        string `json:"platform"`
}

// ReadBuild returns the running binary's description.
func ReadBuild() Build {
	information, _ := debug.ReadBuildInfo() // present in every binary built from a module
	build := Build{
		Version: cmp.Or(information.Main.Version, "(devel)"), ProtocolVersion: PeerProtocol,
		GoVersion: runtime.Version(), Platform: runtime.GOOS + "/" + runtime.GOARCH,
	}
	for _, setting := range information.Settings {
		if setting.Key == "vcs.revision" {
			build.Revision = setting.Value
		}
	}
	return build
}
