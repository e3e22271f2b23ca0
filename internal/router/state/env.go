package state

// Env is what the router must know of the settings in force. It is never changed once made.
type Env struct {
	SearchPath string
	Path       []string // its schemas
	Role       string
	Isolation  string
	Encoding   string
	Choices
	Timeouts Timeouts
	Reported map[string]string // what PostgreSQL tells clients of
	Scope    string            // see wire.Conn.Scope
	Reading  TimeReading
}

// Choices are cleave's own settings for a session.
type Choices struct {
	Standby bool // standbys answer its reads where they can
}

// TimeReading is the settings that decide what the text of a time means.
type TimeReading struct{ Zone, Abbreviations, DateStyle, IntervalStyle string }
