package pool

import (
	"strings"

	"cleave/internal/pg/wire"
)

// Defaults are the settings that a connection had when it was opened. They are never changed once made.
type Defaults struct {
	values map[string]string
	given  []string // by ALTER ROLE or ALTER DATABASE
	key    string   // equal if those gave the same
}

var defaultsQuery = wire.Query{SQL: `SELECT * FROM cleave.defaults() ORDER BY name`, Once: true}

func readDefaults(r wire.Result) *Defaults {
	d := &Defaults{values: make(map[string]string, len(r.Rows))}
	var key strings.Builder
	for _, row := range r.Rows {
		name, value := string(row[0]), string(row[1])
		if d.values[name] = value; string(row[2]) == "t" {
			d.given = append(d.given, name)
			key.WriteString(name + "\x00" + value + "\x00")
		}
	}
	d.key = key.String()
	return d
}

// Value returns a setting's default. A custom setting has one only if its user or database gives it.
func (d *Defaults) Value(name string) (value string, ok bool) {
	value, ok = d.values[name]
	return value, ok
}

// Changed lists the settings to which ALTER ROLE or ALTER DATABASE has given other defaults in other.
func (d *Defaults) Changed(other *Defaults) (names []string) {
	if d.key == other.key {
		return nil
	}
	for _, given := range [][]string{d.given, other.given} {
		for _, name := range given {
			was, had := d.values[name]
			if is, has := other.values[name]; was != is || had != has {
				names = append(names, name)
			}
		}
	}
	return names
}
