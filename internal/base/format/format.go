// Package format numbers what one version of cleave keeps in the stores, and says to its other processes.
package format

const (
	// Present is this version's format.
	Present = 12
	// ServesFrom is the oldest format whose routers and coordinators go on working while the stores are upgraded.
	// docs/developing.md says what that rules out. A format that cannot keep to it names itself here.
	// Raise it with shortcut.Newer, and with the release that the tests of upgrades start from.
	ServesFrom = 11
)
