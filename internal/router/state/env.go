package state

// Env is what the router must know of the settings in force. It is never changed once made.
type Env struct {
	SearchPath string
	Path       []string // its schemas
	Role       string
	Isolation  string
	Encoding   string
	NoBarrier  bool
	Timeouts   Timeouts
	Reported   map[string]string // what PostgreSQL tells clients of
	Scope      string            // see wire.Conn.Scope
	Reading    TimeReading
}

// TimeReading is the settings that decide what the text of a time means.
type TimeReading struct{ Zone, Abbreviations, DateStyle, IntervalStyle string }
