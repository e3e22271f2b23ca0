package router

import (
	"slices"

	"cleave/internal/store/pool"
)

// keepDefaults shields a session from what ALTER ROLE or ALTER DATABASE has set since its login. A connection that was
// opened later has the new values, so the session takes the old ones as settings of its own.
func (k *settingsKeeper) keepDefaults(conn *pool.Conn) error {
	k.noteDefaults(conn.Defaults)
	return conn.Use(k.settings)
}

// noteDefaults takes a connection's defaults, and says whether the session has had to take further settings.
func (k *settingsKeeper) noteDefaults(its *pool.Defaults) bool {
	before := k.settings
	for _, name := range k.defaults.Changed(its) {
		if _, kept := k.startup[name]; kept {
			continue
		}
		value, had := k.defaults.Value(name)
		if k.startup[name] = value; k.settings.Has(name) && k.settings.Values()[name] != pool.Defined {
			continue
		}
		if !had && !k.settings.Has(name) && !slices.Contains(k.custom.late, name) {
			k.custom.late = append(k.custom.late, name)
		}
		values := k.settings.Values()
		values[name] = value
		k.settings = pool.NewSettings(values)
	}
	return k.settings != before
}
