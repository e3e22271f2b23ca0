package router

import (
	"slices"

	"cleave/internal/store/pool"
)

// keepDefaults shields a session from what ALTER ROLE or ALTER DATABASE has set since its login. A connection that was
// opened later has the new values, so the session takes the old ones as settings of its own.
func (s *sessionState) keepDefaults(conn *pool.Conn) error {
	s.noteDefaults(conn.Defaults)
	return conn.Use(s.settings)
}

// noteDefaults takes a connection's defaults, and says whether the session has had to take further settings.
func (s *sessionState) noteDefaults(its *pool.Defaults) bool {
	before := s.settings
	for _, name := range s.defaults.Changed(its) {
		if _, kept := s.startup[name]; kept {
			continue
		}
		value, had := s.defaults.Value(name)
		if s.startup[name] = value; s.settings.Has(name) && s.settings.Values()[name] != pool.Defined {
			continue
		}
		if !had && !s.settings.Has(name) && !slices.Contains(s.custom.late, name) {
			s.custom.late = append(s.custom.late, name)
		}
		values := s.settings.Values()
		values[name] = value
		s.settings = pool.NewSettings(values)
	}
	return s.settings != before
}
