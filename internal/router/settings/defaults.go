package settings

import (
	"slices"

	"cleave/internal/store/pool"
)

// KeepDefaults shields a session from what ALTER ROLE or ALTER DATABASE has set since its login. A connection that was
// opened later has the new values, so the session takes the old ones as settings of its own.
func (k *Keeper) KeepDefaults(conn *pool.Conn) error {
	k.NoteDefaults(conn.Defaults)
	return conn.Use(k.Settings)
}

// NoteDefaults takes a connection's defaults, and says whether the session has had to take further settings.
func (k *Keeper) NoteDefaults(its *pool.Defaults) bool {
	before := k.Settings
	for _, name := range k.Defaults.Changed(its) {
		if _, kept := k.Startup[name]; kept {
			continue
		}
		value, had := k.Defaults.Value(name)
		if k.Startup[name] = value; k.Settings.Has(name) && k.Settings.Values()[name] != pool.Defined {
			continue
		}
		if !had && !k.Settings.Has(name) && !slices.Contains(k.custom.late, name) {
			k.custom.late = append(k.custom.late, name)
		}
		k.Settings = k.Settings.With(name, value)
	}
	return k.Settings != before
}
