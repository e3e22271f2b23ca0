package router

// env is what the router must know of the settings in force. It is never changed once made.
type env struct {
	searchPath string
	path       []string // its schemas
	role       string
	isolation  string
	encoding   string
	noBarrier  bool
	timeouts   timeouts
	reported   map[string]string // what PostgreSQL tells clients of
	scope      string            // see wire.Conn.Scope
	reading    timeReading
}

// timeReading is the settings that decide what the text of a time means.
type timeReading struct{ zone, abbreviations, dateStyle, intervalStyle string }
